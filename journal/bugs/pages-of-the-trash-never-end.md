# `trash list --after NAME` repeated its page

## How it showed

An independent test of the operator's tools paged through the trash by the last name, as the help says, and got the same page for ever.

## Cause

The list shows plain names, and is in order of `NAME:ID`.

## Fix

A plain name stands for the one disk in the trash that had it. If several had, it is refused, as by `trash purge`, since either choice could skip or repeat disks. That costs nothing.

## Test

`the_trash_s_next_page_begins_after_the_last_name_unless_several_disks_had_that`
