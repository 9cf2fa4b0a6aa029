# The catch-up of scattered writes

| Test | Change |
| --- | --- |
| `a_catch_up_fetches_an_object_s_scattered_blocks_in_as_few_replies_as_adjacent_ones` | It was expected to fail, and counted replies, which were only the supposed cause. The stories in `slow_drives.rs` replace it. They demand the promised rate in simulated time, also of blocks that no reply could join since each is in another object. |
