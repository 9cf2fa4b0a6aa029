# A project saw the names of other projects' disks

## How it showed

An independent test of the operator's tools repeated a project's request after its disk had gone to another project, and got that disk's present name, labels and snapshots.
A batch of snapshots also told whether another project's disk had a snapshot, and `clone_of` named another project's origin.

## Cause

A project's view hides disks by name, and these answers found them by id. The wait for a seal replaced that view with a whole one.

## Fix

A repeat for a disk that has left the project answers `forgotten`. Handlers get later views through `Cluster::view_after`, which keeps the scope. `clone_of` is `:ID` for an origin outside the project.

## Test

*cluster* `neither_a_repeat_nor_a_clone_shows_a_project_the_disk_of_another`.
