# Changed tests: diffs

Both were changed with [the fix](../bugs/diff-that-is-pieced-together-is-applied.md).

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *fuzz* `diff` | It also makes files with records after an end mark. Those are now refused, but cutting one short can leave a whole diff. | Such a file must be refused, and is then not damaged further. All other files are checked as before. |
| *diff* `a_diff_that_could_be_applied_only_in_part_is_refused` | Its helper was split for a new test. | Its cases and assertions are the same. |

## Review

By a review that had no part in these changes, from reading. The fuzzer had accepted records after the end, which is the bug. Both tests are as strict.
