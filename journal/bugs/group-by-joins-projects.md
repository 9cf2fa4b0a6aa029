# `--group-by` joined the disks of different projects

## How it showed

A tester gave disks of several projects the guide's label `vm=web`. With over 64 of them, the nightly job took no snapshot of any. One project's snapshot of tonight's name did the same to the others.

## Cause

The command grouped by the label's value alone, although backups and mirrors also go by the project.

## Fix

It groups by the project and the value.

## Test

`a_label_s_value_groups_no_disks_of_different_projects`
