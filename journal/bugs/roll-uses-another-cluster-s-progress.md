# A roll skipped the nodes whose namesakes in another cluster had been rebooted

## How it showed

Found by a tester of the operator's tools, on real processes. Two clusters had the same node names, and their configurations were in one folder. A roll of the first failed halfway.
A roll of the second, with the same command, skipped two of three nodes and succeeded.

## Cause

Both used `roll.json` in that folder, and the file did not say whose it was.

## Fix

The file names its cluster. A roll of another cluster is refused, also with `--restart`, and leaves the file alone.

## Cost

The second roll needs `--progress` while the first is unfinished. The file has a new field. One without it is taken to be this cluster's.

## Test

`a_roll_neither_uses_nor_removes_the_progress_of_another_cluster`

## Attack

A tester started the rolls of two clusters at the same moment from one folder, and let one or both fail; no roll that succeeded had skipped a node.
But both pass the check while there is no file yet, and one then overwrites or removes the other's progress. That roll cannot be resumed, and is refused until the operator ends its reservation.
