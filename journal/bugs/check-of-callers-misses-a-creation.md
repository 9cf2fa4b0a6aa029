# The simulator would not have noticed a revoked caller's creation

**The problem.** In format 3, a command travels in one of several kinds of event. The simulator's check of commands listed those kinds itself, and left out `PrivateCreation`, by which a project's credential makes a disk.
So it would have passed a creation that took effect after its caller's revocation. The product refused such creations all along. A review found the gap by reading.

**Showing it.** The mutant `revoked_caller_creates_disks` skips the check of the caller for creations. With the old list, the simulator ran on in format 3, and only the story's last assertion found the disk.
With the cure, it stops at that entry: "took effect after its caller had been revoked".

**The cure.** Adding the kind to the list cures this case. The check now asks `Event::command_and_provenance` instead, so that it has no list to forget. In format 4, every command has one kind of event.

The story is `a_project_s_creation_that_arrives_after_the_revocation_of_its_caller_makes_no_disk`.
