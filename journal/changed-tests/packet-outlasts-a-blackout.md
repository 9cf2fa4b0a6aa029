# A packet that outlasted a blackout

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *story* `a_snapshot_whose_removal_was_given_up_shows_no_data_of_another_branch`, and the others that use `force_back_to` | It failed once held requests were tried in another order. The helper stops and starts all hosts in one instant. An excerpt with the last of the lost entries was on its way, and reached the gateway's next process 0.15 ms later. That gateway then rightly stopped at the fork. | The blackout lasts 300 ms. No assertion has changed. |

A model that did not write the change [has accepted it](review-after-5afeaddb.md), by reading.
