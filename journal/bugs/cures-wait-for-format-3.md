**Superseded by [format 4](../format-4.md#the-wait-for-the-rise), which serves no disk before format 3.** What this file leaves open is no longer so.

Superseded by [format 4](../format-4.md).

# Until the format has risen to 3, the losses whose cures need it remain (open)

A review of the proofs found that this known issue had neither a proof nor a list. The list comes from reading every use of the gate.

## What remains until the rise

| Loss or wrong answer | What its cure adds | Expected failure |
| --- | --- | --- |
| [A block that gave `EIO`](failed-block-gives-older-data.md), or whose write [two drives lost](both-drives-lose-a-write.md), gives older data on another host. | `LogFloors` | `a_block_that_has_failed_gives_no_older_data_on_another_host_before_format_3` |
| [A disk that was given up vanishes in silence](vanished-disk-leaves-no-sign.md), and its blocks are deleted. | `SetAside` | `a_disk_whose_creation_was_given_up_is_reported_and_kept_before_format_3` |
| [Two old voters undo what other nodes remember](two-old-voters-undo-events.md), and [later writes lose to the undone ones](writes-lose-to-an-undone-attachment.md). | `SetAside`, and two messages | `old_voters_undo_nothing_that_a_node_remembers_before_format_3` |
| [A replaced VM returns in a new process](replaced-guest-migrates-back-in.md). | `WatchLosses` | `a_loss_before_format_3_counts_although_it_was_a_token_s_or_its_host_was_readmitted` |
| [A clone shows later data](given-up-removal-changes-a-snapshot.md) after `force-quorum`. | `WatchLosses` | `a_clone_whose_purge_was_given_up_shows_no_later_data_although_an_earlier_release_lost_its_bound` |
| [Two runs of fio write one disk](two-runs-of-fio-write-one-disk.md). | A kind of key | `a_second_run_of_fio_does_not_get_the_disk_of_the_first_before_format_3` |
| [A late removal destroys snapshots that its caller never saw](late-removal-destroys-unseen-snapshots.md), if its node is paused between its check and its proposal. | `StrictCommand` | `a_late_purge_spares_an_unseen_snapshot_before_format_3` |

Status also names neither [another history](two-histories-ignore-each-other.md) nor [nodes of one host with several addresses](three-copies-on-one-host.md). [A revoked node is believed](revoked-node-lies-to-a-voter-that-is-behind.md) by a process without a lease,
and [a project's disks are open to every gateway](project-s-disk-is-open-to-every-gateway.md). The known issues name an expected failure for each. A process that runs 0.2.0 has all the other bugs of that release too.

## Why no cure can come earlier

The format waits in just two cases, and the guide promises both: a process may run 0.2.0 beside the others, or the operator may put 0.2.0 back everywhere. An absent node is one of the two, since it may return with that program or with `hold_format`.

**The cures cannot go into the log.** 0.2.0 cannot decode those events. It takes such a frame of its file for damage, and drops the committed entries after it. Nor can an old event get the new meaning: 0.2.0 would still apply the old one, and two nodes would disagree on who owns a disk, or on whether it exists.

**No record outside the log cures the cluster.** Take a run with one of those faults, and the sound run that 0.2.0 cannot tell from it: the write was never acknowledged, the disk never made, the VM never replaced, or the snapshot seen. Now do the last step with 0.2.0, as the guide allows.
That program reads no new file and no new message, so it acts alike in both runs. It must go on in the sound one, or the upgrade stalls guests and the way back is closed. So it goes on in the other.

**Refusing in both runs breaks those promises.** It would refuse every read on a second host, every migration and restored VM, every removal with snapshots, every run of fio with two jobs, and every rejoin after a blackout, for as long as the format is held.

**Rising earlier was tried.** The format once rose without a node that was out, and that [closed the way back](hold-on-the-format-lapses.md) which this node was holding open.

## What this does not cover

If every process that takes part in the fault happens to run today's program, a second replicated record beside the log could cure that run. It was not built: it would need an order of its own, for a time that ends with the upgrade.
