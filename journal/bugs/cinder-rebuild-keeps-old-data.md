# Cinder's rebuild from a snapshot kept later data

## How it showed

Found by an independent test of the drivers. An instance was rebuilt from an image that stands for a volume's snapshot. 28 MiB that were zeroes in the snapshot kept what the guest had written since.

## Cause

The driver reported `sparse_copy_volume`. Cinder then copies with `dd conv=sparse`, even onto a volume that has data.

## Fix

The driver denies that capability.

## Cost

A volume that Cinder copies into Paddock, as in a migration from another back end, takes space for its zeroes. Images and clones stay thin.

## Test

`test_a_copy_that_cinder_makes_onto_a_volume_replaces_its_data_with_zeroes_too`. Its first version passed without the fix, since Cinder's probe for direct I/O truncated the file that stood for the volume.
