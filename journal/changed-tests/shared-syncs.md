# Changed test: syncs that are shared

`no_sync_succeeds_while_an_earlier_one_may_yet_fail` was rewritten when syncs came to be shared, and its expected order was corrected after its first run.
A second reader found it as strict: the device never has two syncs, and nothing that awaits the second finishes with the first.
