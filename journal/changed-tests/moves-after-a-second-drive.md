# Moves after a node's second drive has gone

Seed 6000318 failed with "slot 126092 began to move, although no node had joined, changed or gone Out". That slot's drive had gone `Out` a second earlier, so the move was right.

The check saw drives only through their node's stock, which says whether any drive is out of service. This node had lost another drive before, so its stock did not change.

Now a slot may also move once one of its own drives has gone out of service. No other slot gains anything by that.

An independent review (model-labelled, by reading) agrees. The check was wrong, since such a drive's slots are meant to leave their node. The new exemption covers only those slots, and no drive that is merely away.
