# `backup list` called a point unreadable that had just been pruned

The command lists the store, and then reads each point's manifest. If a runner deleted a chain in between, its points were shown as `unreadable`, about once in 100 lists beside a policy of three seconds.

Before it says so, the command now lists that disk's points again, and leaves out those that are gone.

Test: `a_point_that_is_deleted_while_it_is_being_listed_is_not_called_unreadable`.
