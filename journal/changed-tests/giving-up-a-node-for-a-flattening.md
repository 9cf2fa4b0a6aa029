# Changed test: the simulated operator gives up a node for a flattening

A flattening that meets a lost block now waits for every absent drive that has not been given up. Seed 516 with `--aim second-losses` then stalled: a block of a clone's base had rotted, and a node was `Out` for good.

The simulated operator now follows the runbook, and removes such a node by force. It does so only if the simulator's own record shows lasting bit rot, the node will never return, and a flattening is unfinished.
Every flattening must still end, within the same time after the operator's last step.

An independent review (model-labelled) found that weaker than it had to be. A bad block of any disk excused any flattening, so one that waited needlessly for an absent node would have passed.
The bad block must now lie in a layer that the flattening disk reads. Seeds 0 to 699 with `--aim second-losses`, and 0 to 399 without, pass with that.
