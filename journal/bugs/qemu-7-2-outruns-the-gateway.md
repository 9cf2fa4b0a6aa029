# Under QEMU 7.2, a guest with wrong memory had a request started

## How it showed

Four tests of `guest::vhost_faults` failed on Debian 12 with its own QEMU 7.2. They had been written under 10.0. `a_request_that_has_waited_during_a_migration_is_not_started_before_a_later_device_shows_its_flag` failed in 7 of 8 runs.

## Cause

The product was wrong, and not that test. An arriving guest's rings waited until QEMU had heeded an announcement, which shows that QEMU has started all devices. That shows only that it has *sent* their messages.
QEMU 10.0 awaits an answer at the end of each start, and 7.2 awaits none. A trace showed the first device's request for its configuration 5 ms before the gateway read the start of the second, which had the flag.
The same race let such a guest make its first write over NBD, since it runs as soon as the messages are sent.

Our first guess was 7.2.0's nested event loop, which heeds announcements in the middle of a start. Debian's 7.2.22 no longer has it.

## Fix

No request of an arriving guest begins, on any front end, while a socket of one of its devices holds a message that has yet to have its effect.
Making QEMU wait would have covered a second gateway too. But by its source, neither `REPLY_ACK` nor `STATUS` makes 7.2 await anything after it has started a disk's ring.

A request costs one more atomic load. Until an arriving guest's first write, it also costs a system call for each device that the guest has not started. No test stages the race over NBD.

## The other three

- Two tests restart the gateway of a VM whose device is stopped. Before 8.2, QEMU then removes its handlers from the socket and never restores them, so the device stays dead. The gateway hears nothing, and so cannot log the refusal that the tests awaited.
  It cannot mend that either: QEMU would not share the guest's memory again. It is a known issue now, and under such a QEMU the two tests check that the guest gets no answer.
- The third expected the destination of a paused VM to end, and under 7.2 waited in vain. [That bug](vm-saved-over-a-restart-cannot-be-loaded.md) is cured, and the test is an ordinary one.
