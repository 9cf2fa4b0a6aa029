# Changed tests: resumed rolls and long writes

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `a_resumed_roll_does_not_repeat_a_command_that_was_cut_short_*` | It was expected to fail, and awaited a time-out. The roll now stops at its question. | The node still gets one command. The test also covers a command that fails, and finishes the roll. |
| The tests that resume a roll after its command has failed or hung | The roll now asks first. | They answer with `--yes`. No assertion changed. |
| `a_huge_write_ends_the_connection`, and that write among the hostile NBD clients | Such a write now gets `EINVAL`, as the manual promises. | It must take no memory, and the table of bad requests demands the error and that the stream goes on. |

## Checked by a second reader

These verdicts are model-labelled. The tests are as strict, judged by reading.
