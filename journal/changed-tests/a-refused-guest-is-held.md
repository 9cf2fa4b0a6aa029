# Tests that were changed when a guest with wrong memory was kept from running

The gateway now [withholds an answer](../bugs/vhost-migration-loses-reads.md#keeping-the-guest-from-running), so QEMU 8.2 and later do not answer `cont`.

- The tests of `guest::vhost_faults` that use `assert_is_refused_on_arrival` now wait for that hold, and then stop and start the destination's gateway, which lets the guest run. All their assertions follow unchanged. Under those versions they therefore check the denial by a gateway's next process, and no longer by the first.
- `a_request_that_has_waited_during_a_migration_is_not_started_before_a_later_device_shows_its_flag` sends `cont`, and does not await its answer.

The fuzz target `membership` now lets `LateWatermarks` mark only a disk that the attacker has, or has lost by force. That is stricter.

`a_guest_that_may_have_wrong_memory_is_denied_its_idle_disk_too_until_it_is_reset` failed under the first hold, and the product was mended. It now awaits the idle disk's refusal before the gateway's stop, which is stricter.

## Review

By an independent reader, who ran nothing. **`assert_stays_refused` was weaker under QEMU 8.2 and later.** It waited until the log had a refusal, but the first process had logged that already, and the next appends to the same file.
So it counted the reads before QEMU had reconnected, and would have passed if the next process served the guest. Since 6272a99f it awaits a refusal by the next process, which restores it.

The other changes are as strict. The fuzzer's rule now trusts the state's own `ousted_hosts`, and `a_gateway_can_have_a_disk_marked_by_naming_it_only_if_that_was_taken_from_it` checks that field.
