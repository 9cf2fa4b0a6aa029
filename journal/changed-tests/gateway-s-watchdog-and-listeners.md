# Changed tests: the gateway's watchdog, and the keeper's listeners

| Test | What had changed | What is as strict now |
| --- | --- | --- |
| `as_root_a_migrating_guest_has_all_that_it_has_read_*` | The keeper now holds the node's listener, and so runs all the time. The test no longer demanded that it be inactive before the migration, and stopped the node before it awaited the keeper's end. A second reader found that weaker: it would pass if a gateway left every guest's socket with the keeper. | It counts the descriptors that systemd stores for the keeper: one before the migration, more during it, and one again once the source has ended, while the node still runs. |
| `ext4_verifies_while_zones_and_the_gateway_fail_*` | It stops the gateway until Linux resets the controller, so that the gateway wakes up with stale writes. systemd now replaces a stopped gateway after four seconds, so that process need never wake up. | That step runs with the watchdog off. Two new steps come before it: a reload, which must cause no reset, and a stop that the watchdog ends. |

## Review

By an independent reader, who ran nothing. Both are as strict. The keeper's test would now fail if a guest's socket stayed with the keeper, and the gateway still wakes up with stale writes.
The unit's watchdog has since become [a minute](../gateway-succession.md#after-a-crash), so the stop that it ends takes that long.
