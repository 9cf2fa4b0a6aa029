# The outside checks of grantors, stand-ins, successions and encryption

This repeats [the outside check](checks-of-format-4.md), by a reviewer who wrote none of the code. **None of 1,927,562 reads was wrong, and no acknowledged write was lost,** in 237 runs with 4,469,160 requests.
It found one new stall. The builds were optimised without LTO, on a machine whose load was 40 to 320 on 32 cores, so no time here is a benchmark.

| Commit | Mode | Runs | Held | Requests | Reads checked |
| --- | --- | --- | --- | --- | --- |
| cf31cdb8 | plain | 60 | 17 | 887,246 | 389,627 |
| cf31cdb8 | power | 15 | 0 | 252,092 | 107,433 |
| cf31cdb8 | plain, single scenarios | 9 | 5 | 120,353 | 53,539 |
| 4ffb6483, with one durable write for a commit | plain, stopped for the next | 50 | 47 | 765,407 | 345,879 |
| 4ffb6483 | power | 15 | 13 | 447,197 | 188,073 |
| **4a5c786c**, with the rewriting of scattered blocks | plain | 61 | 56 | 1,165,642 | 533,155 |
| **4a5c786c** | power | 15 | 13 | 409,548 | 174,429 |
| 41b3de84, in which a host gives up a second seat | plain, five scenarios | 5 | 4 | 146,080 | 59,207 |
| 41b3de84 | power, two scenarios | 2 | 1 | 143,650 | 15,133 |
| 41b3de84, and one run of cf31cdb8 | plain, to trace two failures | 5 | 3 | 131,945 | 61,087 |

Few runs of cf31cdb8 held, because the count of copies read raw stores, which are now encrypted. That ended 60 runs early, most at their last step. Their histories were still checked.

The scripts of two sections of earlier bugs ran on 4a5c786c. Eighteen behave, one of them only on a second run, after its emulated guest had timed out. None shows a bug.
Four say nothing: three need backup scripts that the manual no longer has, and one cannot unmount its volume.

## The new faults

- A gateway is replaced under load, alone or among other faults, and its old or new process is killed meanwhile.
- Two hosts, or a zone and a host, die one to six seconds apart. From four seconds on, no request may take 2.5 s.
- Hosts die in turn, or two flap, beside an operator's commands.
- All voters of twenty nodes are killed, paused, cut off or parted for over three leases. Each object that keeps two replicas must be served.
- All voters, or half of 10 to 18 nodes, go amid commands and other faults.

## What the product broke

| Promise | Runs | What happened |
| --- | --- | --- |
| V25, **new** | 3 of 6 with twenty nodes and no voters | The gateway hung up on one of a guest's three connections for overwriting, and that client got in again only when the voters were back. The run that held beside two that failed had no hang-up, and they had twelve each. cf31cdb8 does it too. It is [a known issue](../docs/known-issues/hangs/hang-up-waits-for-the-voters.md). |
| V17 | each plain check | The same hang-up, among 64 connections. It was known. |
| V6, V7, V29 | each power check, and two mixes with old drives | An old drive beside a loss of power needed `accept-loss`, and guests got `EIO`. That is V6's exception, as in 0.3.0. |
| V23 | one power run | A slot awaited the operator after an old drive and a blackout. That is V23's exception. |
| V23 | one of those mixes | A snapshot whose command had been accepted was gone after `accept-loss`. We infer that it was still pending, and did not confirm that. |
| V22 | one run of cf31cdb8 | A request took 4.5 s beside a mute zone, while the machine was overloaded. On eight cores of their own, seven such faults gave at most 0.45 s, and 0.46 s at fe872698. The scenario held in the four later runs. The cause is not proven. |
| V26 | one run of cf31cdb8 | A succession took 2.5 s, likewise. It held in the three later runs. |

A new gateway also logs that it ignores a contact whose node has yet to join. By the code, it uses that contact again once the node has joined.

## What the check itself got wrong

No limit or seed has changed, and neither has the checker of histories.

- **Copies.** A copy is now known by the digest that `paddock inspect` prints, which the check seeks among the contents that the block may have. So it now trusts that command to read the store.
  Three times, the search gave up after three million candidates, and reported V1 or V50 for all three copies of a block with many unanswered writes. Later reads of each block were right. The search now merges sectors, and tries the last read first. The stores were gone by then, so those three counts stay unproven.
- **A full file system** gave no `ENOSPC` in two runs, and in one of two at fe872698, since the stores already had room for the whole fill. The scenario now goes on to a fresh disk, and must get the error there.
- **A successor whose predecessor was killed** ended with an error after two seconds, and nothing restarted it (V23, V30). The check now does, as systemd would.
- **A take-over** found its disk attached to the old host again (V23, on 41b3de84). That host was cut off when its guest started, so we infer that the guest first opened the disk after the take-over. This was not confirmed.
- One run took a refusal for a list of nodes, and held once that was mended.
