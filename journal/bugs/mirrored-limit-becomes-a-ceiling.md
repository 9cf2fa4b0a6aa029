# A mirror turned a project's own limit into a ceiling

- **Found by** outside testing.
- **How it showed.** After a move, a project could not raise a limit that it had set itself.
- **Cause.** The runner copied limits with an admin's credential, and a point did not say whose they were.
- **Fix.** A point has the operator's limits beside the disk's, and a command of format 5 gives a standby both.
- **Cost.** A disk's description has the field `ceiling` while the two differ. The old behaviour stays until both sites have format 5.
- **Test.** `a_project_raises_its_own_limit_after_a_move`, which also demands that an operator's ceiling moves too.
