# Recovery ran below its cap after a drive was removed

## How it showed

An independent review of the code found it. With three of a node's four drives removed, moves and scrubs on the last one got a quarter of the cap.

## Cause

Each drive divided the node's cap by the number of its node's drives, and the state never forgets a drive.

## Fix

Only the drives that are present count. It costs nothing.

## Test

`drives_that_were_removed_take_no_share_of_the_cap_on_recovery`.
