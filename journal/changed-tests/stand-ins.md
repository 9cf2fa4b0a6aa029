# Changed tests: stand-ins

A reservation now appoints [stand-ins](../stand-ins.md). [A second reader](review-after-19ad37d0.md) has checked these changes.

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `no_history_breaks_a_rule_and_every_one_heals` | It failed. It knew only a fill and an accepted loss as ways to a seat. Among 1,500 seeds, one also had two seats in one zone after an accepted loss, which must seat both a stand-in and its home drive. | A stand-in needs its levelling, with both reports. The zones of stand-ins are checked too. Two seats may share a zone only in a slot whose data was given up, and which the state lists as such a conflict. |
| `a_maintenance_reservation_does_not_expire_before_the_grace_that_it_gave` | It failed, since status lists `STAND_INS` too. | It expects exactly the three codes. |
| The simulator's check that no slot moves without cause | Five seeds failed. After an accepted loss, the seat that a stand-in got must move back. | Only such a slot is excused. |
| The simulator's fault model | It had not failed. | Harm to a stand-in counts against its slots, and is open until it has been levelled away. Copies are audited on the stand-in, and not on its home drive. |
| The transcripts `disks` and `status` | They failed, since `disk locate --json` and `maintenance begin` speak of stand-ins. | They compare all output, as before. |
| `no_wave_is_approved_while_two_voters_that_stay_cannot_reach_each_other`, `no_wave_is_approved_because_its_reservation_has_run_out_during_the_checks` | They failed. Voters now leave the wave even among six nodes, so one broken link costs no lease, and the wave is rightly approved. | They break two links, which does cost a lease. `a_wave_goes_on_beside_one_broken_link_between_voters_that_stay` keeps the old fault, stops the wave, and checks that no node leaves and that writes go on. |
