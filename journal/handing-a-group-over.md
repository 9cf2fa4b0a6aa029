# Handing a group over

**Superseded by [records and permits](mirror-model.md).**

## The problem

After a demotion, either site may open the group without force: the standby to finish the move, and the source to call it off. Each decided by one listing, opened its disks, and only then told the store.
So [both could open the group, or the standby could open old data](bugs/mirror-promotes-by-an-old-listing.md), if a listing was old or short, or if a command was paused or killed before its last step.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The standby writes a random number, and waits for the source's answer. | A planned move would need a runner at the source, which may be switched off by then. |
| `demote` prints an id, which the operator gives to `promote`. | Every script for a move would break. It does not protect calling a move off. |
| A conditional write of one object. | Folders on shares, and some S3 servers, have none that can be trusted. |
| Read the other site's new claim by its name. | Mounts also cache that a name is missing. |
| Whoever opens the group first takes the demoted source's claim away. | Chosen. |

A cache can hide that a file has come, but opening a file that has gone fails. So the evidence for a promotion is an object that is present, and the other site's step deletes it. Release 0.4.0 writes the same claim, so the store's layout is unchanged.
Two commands may both read that claim before either deletes it. So each writes its own claim and lists once more before it opens anything.

## What it costs, and what remains

A planned promotion makes five more calls to the store for each group. If both sites are promoted at one moment, both commands may refuse.
Two promotions that overlap are told apart only by a listing, so a mount that caches its listings does not keep them apart. A site that runs 0.4.0 takes no claim away.
These rules were tested on real clusters, with a pause or a kill at every call. They have no model yet.

## What we had wrong

A standby with a claim of its own first passed for a source that had lost its last disk, so an interrupted promotion could not be repeated. The tests that kill a promotion at every call showed that at once.
