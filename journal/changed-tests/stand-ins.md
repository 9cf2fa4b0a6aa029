# Changed tests: stand-ins

A reservation now appoints [stand-ins](../stand-ins.md). Nobody but the author has checked these changes yet.

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `no_history_breaks_a_rule_and_every_one_heals` | It failed. It knew only a fill and an accepted loss as ways to a seat. Among 1,500 seeds, one also had two seats in one zone after an accepted loss, which must seat both a stand-in and its home drive. | A stand-in needs its levelling, with both reports. The zones of stand-ins are checked too. Two seats may share a zone only in a slot whose data was given up, and which the state lists as such a conflict. |
| `a_maintenance_reservation_does_not_expire_before_the_grace_that_it_gave` | It failed, since status lists `STAND_INS` too. | It expects exactly the three codes. |
| The simulator's check that no slot moves without cause | Five seeds failed. After an accepted loss, the seat that a stand-in got must move back. | Only such a slot is excused. |
| The simulator's fault model | It had not failed. | Harm to a stand-in counts against its slots, and is open until it has been levelled away. Copies are audited on the stand-in, and not on its home drive. |
- The transcripts `disks` and `status` gained what `disk locate --json` and `maintenance begin` now say of stand-ins.
