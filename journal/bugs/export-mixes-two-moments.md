# `disk export` of a disk mixed two moments

## How it showed

A VM started on the same host during an export. The image had the VM's later write without its earlier one, and the command reported success.
Found by the outside check of cdf07e0.

## Cause

The export checked only at its start that the disk was unused, and clients of one host may share a disk.

## Fix

The export opens the disk as a copy, which shares it with nobody, and keeps that connection to the end. It never reconnects, so it fails if
the disk is taken from it. A copy and a client on the other side of a migration keep each other out too.

## Cost

A VM cannot start on a disk while it is exported. Export a snapshot to avoid that.

## Test

*cluster* `an_export_keeps_a_guest_on_its_own_host_out_until_it_ends`

## Attack

By reading only: a take-over, a removal and a rollback between any two steps of the command, and a second client on either side of a migration. Nothing was found.
