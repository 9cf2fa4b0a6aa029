# An import or export ignored a signal that came during its last request

## How it showed

CI failed in `an_import_that_loses_its_terminal_or_its_gateway_leaves_nothing_in_the_way_of_the_next`, and so found it. With 24 copies of that test at once, 24 of 240 runs failed.
In 17 an import that had lost its terminal went on, and made its disk. The other 7 were [the test's own fault](../changed-tests/interrupted-copies.md).

## Cause

A copy looked for a signal before each request, and not after the last. That one can wait for long, behind a limit or an outage. The disk or file was whole, but the user had asked for none.

## Fix

It looks once more when the last request has been answered. A signal that comes after that, while the disk is being finished or the file is synced, is too late: the command succeeds, and says so.

## Cost

None.

## Test

*cluster* `an_import_that_is_interrupted_during_its_last_write_leaves_no_disk` and `an_export_that_is_interrupted_during_its_last_read_leaves_no_file`. Both wait until the last request is held, and fail without the fix.

## Attack

A review ran `import`, `export`, `export --since` and `apply` of 36 MiB on real processes. At a random moment, 150 runs got `SIGINT`, `SIGTERM` or `SIGHUP`, and in 82 the gateway was stopped or killed. Every result was read back, and none was wrong.

- A command that succeeded left a whole disk or file. So did the three imports that got their signal too late.
- An import or export that failed left no disk and no file, not even a temporary one.
- `apply` does not catch signals. When it failed, its disk was either untouched, or unfinished and refused to clients until it was rolled back.
