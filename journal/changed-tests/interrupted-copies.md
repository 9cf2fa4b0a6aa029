# Changed tests: interrupted copies

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *cluster* `an_import_that_loses_its_terminal_or_its_gateway_leaves_nothing_in_the_way_of_the_next` | It required an import to fail if its gateway is stopped. But its image took only two requests, and a gateway that is stopped finishes those that it has. If the import had sent both by then, all of the image was written, and it rightly succeeded. That was so in 7 of 240 runs on a busy machine. | The image for the stop and the kill takes three requests, so the import must fail. The assertions are the same. The former case has a test of its own, `an_import_whose_gateway_stops_during_its_last_write_leaves_a_whole_disk_or_none`, which reads the disk back. The part with the lost terminal is unchanged: it had found [a bug](../bugs/copy-ignores-a-late-interruption.md). |
