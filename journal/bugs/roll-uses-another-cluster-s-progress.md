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
