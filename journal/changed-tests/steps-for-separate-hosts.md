# The test of the steps for separate hosts follows the new steps

`paddock-bench host` lost its steps `wave` and `cpu`, and `load` its label, when [phases and a sampler](../where-the-time-goes.md) replaced them. The test kept the old steps for an hour, and failed.
`the_steps_for_separate_hosts_make_a_cluster_whose_load_and_epochs_are_summed_up` now runs the same wave as `stop`, `rest` and `start`, and `watch` in place of `cpu`. Its checks of the load, the actions and the epochs stay, in the summary's new words.
It also checks that a load without a verdict fails the summary. A reader found that the new summary had left such a load out.

## Review

By an independent reader, who ran nothing. It is stricter: each old check has its counterpart, and it now also checks the exit code, and that the calm phase had operations.
