# `drive encrypt` beside other commands and failures

We ran conversions under `paddock verify`, with a kill or a loss of power while the drive drained, after its label had changed, while it was overwritten, when it was blank, and after its formatting. Those all passed, on files and on loop devices. Three meetings with something else did not.

## A change of key that was called off passed for done

`drive encrypt --wait` printed "n2/1 is encrypted" and succeeded after another admin's `drive keep`, although the key was the old one. It noticed a call-off only by the drive being plain.
The API now names each drive's store, and the command succeeds only once that has changed.

Test: `a_change_of_key_that_is_called_off_is_not_reported_as_done`.

## `--force` erased a drive beside a copy that took no writes

The command asked only the state, in which a node is up for a lease after it has stopped, and for as long as it is full or cut off from a gateway. With one of three nodes paused, it began the conversion, which leaves the latest writes with one copy.
The request now makes the check that `maintenance begin` makes of the other zones' heartbeats. The node, which erases later, also waits while a peer is under suspicion.

We considered a pause between closing the drive and erasing it, so that a failure just before would show. That only moves the moment after which a failure stalls guests, since the rebuild lasts far longer. The manual now says what a second failure costs.

Tests: `no_drive_is_erased_in_place_while_another_copy_takes_no_writes`, and `a_drive_is_not_erased_in_place_while_a_node_with_another_copy_is_silent`.

## A removed drive joined again

A node was killed while it erased a drive, and we removed that drive. The node came back, finished the erasing, and formatted the drive, which joined as a new one and took data. The operator had been told that it could be pulled.
A node spares an opening drive with a removed number, since it may be a replacement. It no longer spares one that is being erased.

The node looks once a second. So a drive whose erasing ends within a second of the removal or of the start can still join again, and must be removed once more.

Test: `as_root_a_drive_that_is_removed_while_its_erasing_is_interrupted_stays_removed`.
