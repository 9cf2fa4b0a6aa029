# `node zone` puts a stand-in into the zone of another copy

## How it showed

Outside testing moved a stand-in's node into the zone of another holder. A write that reached only that zone was acknowledged, for as long as the absence lasted.

## Cause

A change of zone looked for conflicts only among home drives, and no move replaces a stand-in.

## Fix

The change is refused while it would cause such a conflict, also with a stand-in that is still being appointed.

## Cost

The operator must wait for the absence to end.

## Test

`no_change_of_zone_puts_a_stand_in_beside_another_copy`
