# The service's user could take over any folder, and so the host

## How it showed

With `--data /var/lib/paddock/data`, a node that was broken into swapped that folder for a link to `/etc/systemd/system`, and exited. At the
restart root gave it the link's target.
Found by the outside check of cdf07e0.

## Cause

`paddock prepare` runs as root, and followed links in the paths that the configuration names.

## Fix

Root walks each path name by name, by descriptors, and changes the owner of the descriptor. It follows only links that root owns, and refuses a
file with further hard links. `init`, `join` and `replace-drive` create a service's data folder in the same way, and the event log is never opened through a link.

## Cost

A link on the way to the data folder must belong to root.

## Test

`as_root_prepare_follows_no_link_that_the_service_s_user_can_make`

## Attack

Read the walk, the hand-over of the notes and the package's scripts for other links that root follows, and found none that hands anything over. The outside script behaves.
The count of hard links is checked after the file is opened. With `fs.protected_hardlinks` off, another process of that user could link any file, and remove the link between those two steps.
Beside a loop that did so as root, `paddock prepare` gave the file away at its tenth run. With the next fix it did not in 1,735 runs.

Root now also checks that the descriptor still has the name by which it was opened, which the kernel never gives back to one that was removed. Looking the name up again would only repeat the race.
Refusing to start with that setting off would have stopped hosts that work today. The test is `a_hard_link_is_refused_although_it_is_removed_just_after_it_was_opened`.
