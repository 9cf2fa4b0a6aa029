# A rehearsal's clone that got the mirror's label was not mirrored

A tester found this regression of ca43b908. A clone was put into service and labelled, but not renamed. Status did not name it, and a planned move left it behind.

A clone has its project's label, so a mirror that selects by project must leave it out. The rule for that left out every disk with a clone's name and label. It now holds only while the clone has no label but those that the rehearsal gave it. `rehearse --end` would have purged such a disk, and its copy at the other site too, so it now keeps every clone that is mirrored.

Test: `a_rehearsal_s_clone_that_gets_the_label_is_mirrored_and_outlasts_the_rehearsal`.
