# Tests of devices, the event log's file and the set-up of hosts

| Test | Why it changed | What is now as strict |
| --- | --- | --- |
| `a_data_folder_that_is_in_use_or_another_s_is_refused_untouched` | Another cluster's node is now refused by the log, before it reaches the store. | It expects that refusal, and then takes the log away and expects the store's, as before. |
| `a_file_of_a_newer_format_is_refused` | The error has a new type. | `a_file_of_another_format_is_refused` checks the later format, and the earlier one too. |
