# The outside checks before release 0.4.0

This repeats [the outside check](checks-of-format-4.md), by a reviewer who wrote none of the code. It adds vhost-user-blk, backups and mirrors to what the check reaches.
Its runs are still under way.
