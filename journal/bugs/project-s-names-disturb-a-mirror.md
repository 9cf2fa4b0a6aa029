# A project's snapshot blocked every planned move, and its label was unquoted in advice

Outside testing found both. A snapshot that was named like a point of a later term outranked every true point. `demote` then closed all projects' disks, and `promote` refused. And advice about `--group` had a project's label as it was, for an operator to paste.

The runner now passes over points of a term that has yet to begin, and `demote` checks all groups for a false last point before it closes any. The API refuses such names from a project, also as the snapshot of a file that it imports. Advice quotes a group's name.

Tests: `a_snapshot_that_is_named_for_a_later_term_is_no_point_and_no_project_can_take_one`, `advice_has_a_group_s_name_as_one_word`.
