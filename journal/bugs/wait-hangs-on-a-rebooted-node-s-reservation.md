# `wait` hung on a rebooted node's reservation

The quick month hung on 15 nodes. A join during a wave gave slots to reserved nodes, and no move opened into a reserved node. So `paddock wait` did not return until `maintenance end`, which an operator runs only afterwards.

The commit "Move slots onto a reserved node once it has rebooted" cured that, and we took it back. A reservation says that its nodes may stop, also a second time.
A handover after the first reboot could give a wave of several zones two copies of a slot, which its approval had not counted.
So the wait stays, and the manual says to end the reservation first.
