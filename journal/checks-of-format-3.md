# The checks after the first fixes of format 3

All ran on one busy machine, with release builds without LTO.

| Check | Commit | Outcome |
| --- | --- | --- |
| The whole audit | 7a540b45 | 140 of 142 passed. One failure was [the check's](changed-tests/replicas-of-a-stall.md). In `power_cuts_and_a_bad_drive_of_six`, seed 1050004604, a guest was refused for good after an `accept-loss`. That fits the known issue, and was not traced. |
| The outside check of the promises | 9631b21f | None of 201,593 reads was wrong. V3 and V17 broke, as known. The check had to be changed to readmit with `--force`, and to readmit before a migration. |
| The same with losses of power | 9631b21f | None of 96,844 reads was wrong. `mix_with_old_drives` broke V6, V7 and V23 after an `accept-loss`, as before. A snapshot that it awaited did not exist then, which was not traced. |
| Seeds 91090000 to 91092999 | e263fe95 | One failed: 91090852, a write that waits for space. It was [traced and fixed](bugs/write-waits-for-a-fill-that-does-not-fit.md) later. |
| The rolling upgrade from 81fcd6f6 | 103ca3ae | It passed. |
| `cargo xtask platforms` | a tree that changed during the run | One of Tempest's cases failed on Cinder's own locked database, and the test of Kubernetes did not end in time. The node plugin's test failed in that run, and passed alone, also at e263fe95. |

## The stall of `unnoticed_old_drive`

With losses of power, that scenario once waited for 90 s. Its record shows that the old drive had been noticed after all, and had lost its seats. The other two drives were unverified, and status offered `accept-loss --whole-copies`.
That is [the wait by design](whole-copies.md). The check plays the operator only when it waits for the cluster, and here it first waited for its guest.

## With the epoch barrier and logged floors

| Check | Commit | Result |
| --- | --- | --- |
| 6,000 fresh seeds from 92100000 | e6234d86 | One failed, [for the probes on its slow link](wrong-checks.md#a-slow-link-beside-many-nodes). |
| 5,000 fresh seeds from 92200000 | c0adb98d | None failed. |
| The outside check of the promises, ported to `readmit --force` | 303de550 | None of 212,840 reads was wrong. Of 40 runs, only that of many connections broke a promise, as is listed. No stale epoch was served. |
| The same with losses of power | 303de550 | None of 160,254 reads was wrong, and ten of 11 runs held. |
| Both again | 69890a3c | None of 312,235 reads was wrong. With losses of power, `mix_with_old_drives` gave `EIO` after `accept-loss`, and `unnoticed_old_drive` stalled. |

The eleventh run at 303de550 was inconclusive: its request for a standby token was never answered. By the code, the refusal of a migration without `from` comes after three seconds, which is just when that check hangs up.
Other seeds of the mixes with old drives and losses of power still end in `EIO` after `accept-loss`, when the gateway has died too. Without the port, most mixes wait for ever, since a plain `readmit` lets no program back in.

## With bounds, exact floors and sealed event logs

| Check | Commit | Result |
| --- | --- | --- |
| 9,500 fresh seeds from 93000000 and 93100000 | up to 66548e4a | None failed, but none had `WatchLosses`, so none met the bounds or the rules for lost guests. |
| 6,000 fresh seeds from 93200000 | 15973b88 | None failed. One lost a write from both drives, as is listed. |
| The outside check of the promises, ported | 66548e4a | None of 320,894 reads was wrong, with or without losses of power. Only the run with many connections broke a promise, as is listed. |
| The same | 15973b88 | All 11 runs with losses of power held. Of 40 others, 39 held, and that of many connections broke. Their summary was cut off. |
| `cargo xtask platforms` | b285f9d8 | All passed but Tempest, [for its database](changed-tests/platform-tests.md). Cinder's and Proxmox's tests passed at 7b878f4e. |

The port now also accepts whole copies while it waits for a guest, as an operator would.

## With losses kept by name

| Check | Commit | Result |
| --- | --- | --- |
| The whole audit | 61990452 | 142 of 143 passed. `full_stores` led to a fix. |
| `cargo xtask platforms` | 724c1fd7 | All passed. |
| 100,000 fresh seeds, of which 4,000 ran on the last commit | 61990452 to 971f75c2 | Six failed. [Two are traced](fresh-seeds.md). So are [the other four](fresh-seeds.md#four-hangs-of-release-030). |
| The outside check of the promises, ported | 971f75c2 | V17 broke. With losses of power, `mix_with_old_drives` broke V7, and one more promise broke. That was not traced. |
