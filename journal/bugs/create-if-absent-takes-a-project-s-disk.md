# `disk create --if-absent` took a project's disk

## How it showed

In outside testing, an operator's script "found" a project's private disk of the same name and size. The operator's VM overwrote it, and the project read what that VM wrote.

## Cause

The command looked only for wanted labels that the disk lacked. It also took any pool if none was named.

## Fix

The disk's project must be the one that the command would have given it, by its label or by the credential. The pool must be the one that it would have used.
The Cinder driver also accepts a disk that exists, but its names are the volumes' random ids.

## Cost

A playbook that finds a disk which has since been put into a project must name that project.

## Test

`a_disk_that_is_made_if_absent_is_not_taken_from_a_project_and_oversized_requests_reach_no_log`
