# Changed tests: the keeper

None of these was changed because it failed. The notes of uncollected marks, which they read or forged, [are gone](../keeper.md).

| Test | What is as strict now |
| --- | --- |
| `a_guest_that_is_migrated_while_its_gateway_is_away_has_all_that_it_has_read` | It was expected to fail, and demanded that no answered read have an uncollected mark. It now kills the gateway, and demands that the socket stay open until the mark is collected. `guest::vhost_faults` compares the memory with QEMU. |
| `*_writes_no_stale_page_to_its_disk`, two tests | The same test has both faults: the gateway ends before the stops, and between two. No page is stale. |
| `a_guest_s_second_disk_is_protected_from_the_stale_pages_of_the_first` | `a_device_that_its_gateway_has_let_go_of_stays_connected_*`, and QEMU's migrations with two disks. |
| `a_guest_whose_gateway_stays_during_its_migration_is_served_at_the_destination` | `a_migrating_guest_goes_on_reading_during_the_copy`, with QEMU. |
| `a_paused_guest_whose_pages_have_all_been_sent_again_*` | It was expected to fail. It now demands that the guest is served. |
| The test hypervisor | It asks for the disk's size when it connects, since only that answer shows an admission. It turns the log on with QEMU's messages, in QEMU's order. |
| The bridge, and the audit's hypervisor | They zero with the flag `unmap`, which asks for what zeroing did before. |

Two of the new tests were changed after they had failed:

| Test | Why it was wrong | The change |
| --- | --- | --- |
| `a_device_that_its_gateway_has_let_go_of_stays_connected_*` | The gateway could mark the log after the test had emptied it, and the keeper rightly waited for that mark. The first guess was the ring's page, which is marked just after an answer shows. It failed again with that ruled out: a stop could also reach the gateway before it let go, and a stop marks that page too. | It lets the gateway finish its turn, and awaits the keeper's first answer before the stops. |
| `as_root_a_migrating_guest_has_all_that_it_has_read_*` | It awaited the keeper's end while the source's QEMU lived. That reconnects with its log still on, and is kept. | It ends that QEMU first. |

## Checked by a second reader

These verdicts are model-labelled. The tests are as strict, judged by reading. The one that was expected to fail now kills the gateway at three points.
