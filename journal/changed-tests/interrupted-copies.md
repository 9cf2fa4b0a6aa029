# Changed tests: interrupted copies

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *cluster* `an_import_that_loses_its_terminal_or_its_gateway_leaves_nothing_in_the_way_of_the_next` | It required an import to fail if its gateway is stopped. But its image took only two requests, and a gateway that is stopped finishes those that it has. If the import had sent both by then, all of the image was written, and it rightly succeeded. That was so in 7 of 240 runs on a busy machine. | The image for the stop and the kill takes three requests, so the import must fail. The assertions are the same. The former case has a test of its own, `an_import_whose_gateway_stops_during_its_last_write_leaves_a_whole_disk_or_none`, which reads the disk back. The part with the lost terminal is unchanged: it had found [a bug](../bugs/copy-ignores-a-late-interruption.md). |

## Review

By a review that had no part in the change.

- **The test was wrong.** A limit lets one request of any size pass, so the second and last waited in the gateway, which finishes what it has when it is stopped. The import had then written all of the image. Only the moment of `SIGSTOP` decided that.
- **The replacement is as strict.** The third request is sent only once the second is answered, which is not before the gateway stops, and by then the import is paused. No assertion has changed.
- **The three new tests** assume no order. A disk keeps its worker, so the gauge of worker 0 is the right one. The signal is sent before the limit is lifted, and the copy cannot end in between. The test of a stopped gateway accepts either result, but checks each.
- Each of the four passed 30 runs in which every thread of every process was held up at random, for up to 150 ms at a time.
