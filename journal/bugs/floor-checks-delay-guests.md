# Guests stayed stalled for 20 s after their replicas had rejoined

## How it showed

Outside testing froze two nodes of different zones for a little over a lease, beside 1,000 written disks. Guests went on only 15 to 21 s after both had rejoined.

## Cause

Every gateway began the floor checks of all its disks at once, in a guest's class. A rejoined drive held each of those reads, and resynced their objects by slot number. The end of each resync had all held requests admitted anew, which is quadratic.

## Fix

A held request is tried again only when what it waits for has happened. Floor checks are background work with one window for all disks, and a drive takes the guests' objects first. [The design](../many-open-disks.md#after-a-rejoin) has the options, the figures, and why the delay is safe.

## Cost

A check ends later. Until it does, another host that takes the disk over depends on the deposited watermarks, as it does while the slot is stalled.

## Tests

`the_end_of_a_resync_has_only_the_requests_for_its_own_objects_tried_again`, `a_guest_does_not_wait_for_the_floor_checks_of_other_disks_after_a_rejoin` and `guests_go_by_their_age_and_before_background_work_whatever_their_slots`.
