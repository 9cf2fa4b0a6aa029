# A gateway with tens of thousands of disks got no excerpt

## How it showed

A review of the journal found it by arithmetic. In a consensus test, a gateway whose host had 40,000 disks never got its first view.

## Cause

Each message lists all parts of the excerpt, at 32 bytes for each disk, and added a mebibyte of new parts to that. A message of over two was dropped.

## Fix

The new parts get only the room that the list leaves.

## What remains

The list itself outgrows a message at about 60,000 disks, and a gateway's request does so earlier if most of them are open and have long names. Curing that needs messages that list only the changes.

## Cost

None.

## Test

`a_gateway_with_forty_thousand_disks_gets_its_excerpt`. `a_gateway_with_seventy_thousand_disks_gets_its_excerpt` is expected to fail.
