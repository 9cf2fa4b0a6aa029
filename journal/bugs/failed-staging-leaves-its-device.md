# A staging that failed left its NVMe controller

## How it showed

An independent test of the CSI driver staged a volume with a new token while the old pod's mount remained. That failed, and the new token's controller outlasted the unstaging.

## Cause

The plugin maps the new token before it unstages the old one, and records it only afterwards.

## Fix

If the old one cannot be unstaged, the plugin unmaps the new one again. That costs nothing.

## Test

`the_node_plugin_changes_only_what_it_may`, in `cargo xtask platforms`.
