# The outside checks of format 4

The outside check shares no code with Paddock's own tools. Its NBD clients send uneven traffic to real processes, and note each request and answer.
Meanwhile nodes and gateways are killed, paused, cut off, wiped, put back from old copies, added, and upgraded from 0.3.0. An operator snapshots, clones, migrates and takes over.
The check then asks whether one order of the writes explains every read, and counts the copies in the stopped stores. A second mode makes each kill a loss of power.

All runs shared one busy machine, and used release builds without LTO. **None of 1,557,843 reads was wrong, and no acknowledged write was lost,** in 196 runs with 3,522,018 requests.

| Commit | Mode | Runs | Held | Requests | Reads checked |
| --- | --- | --- | --- | --- | --- |
| 4d7d32a7, with signed watermarks | plain | 53 | 48 | 911,361 | 406,244 |
| A draft of the rules of one writer | plain, ownership and upgrades | 15 | 11 | 457,812 | 201,635 |
| 16433508, with those rules | plain | 53 | 50 | 846,305 | 374,628 |
| 16433508 | power | 11 | 7 | 280,743 | 118,986 |
| 16433508 with the change that landed as 3ee55a06 | power | 11 | 8 | 214,132 | 86,803 |
| 89de2382 | plain | 53 | 51 | 811,665 | 369,547 |

These runs cover no later commit, and so not the corrections of the links' window.

## What the product broke

| Runs | What happened | Cause |
| --- | --- | --- |
| 3, all plain runs of 64 connections | The gateway hung up on connections that overwrote each other (V17). | A known issue. |
| 2 of 2, power | Guests got `EIO` after `force-quorum` and `accept-loss` (V6, V7, V29). One of three nodes was wiped just after another had lost power, while the third and the gateways restarted. | Release 0.3.0 did the same in 2 of 2 runs with that seed. The known issue about `accept-loss` cutting guests off does not mention a forced quorum. |
| 1 of 2, power | Guests got `EIO` after `accept-loss`, and one stayed refused (V6, V7, V23). One drive was old, and every process had lost power. | It looks like that known issue. Whether a seat was vacant was not checked. |
| 1 of 2, power | Reads waited for 90 s after a blackout with one old drive (V23). | [The wait by design](whole-copies.md). Status named the cure, which that scenario does not give. |

## What the check or its machine broke

- Eight runs that began under 0.3.0 failed, since the check's program was not in `direct_clients`. That is the changelog's upgrade step, and all held once the check took it.
  One of them also showed `EIO`. By its status, that went to a guest whose disk had rightly been taken over, but its record was deleted before it was read.
- Five runs got `ENOSPC`, since too many ran at once and their file system was full for a minute. With space, four of those scenarios held, and the fifth is the third row above.
- One run at 89de2382 lacks its direct requests to nodes, since a thread of the check died of a race. Its reads were checked.

## How the check had to change

The code that judges the record is unchanged, and so are all limits. It still catches its 27 planted faults.

- One process used to play every guest. A process that has lost a disk is now refused for good, so each guest has a process of its own. The operator then needs no `readmit --force`.
- Upgrades begin at 0.3.0. A backup of that release must come back private. The check of `--quick` diffs is gone, since 0.3.0 makes none.

## Scripts of earlier bugs

Of 130 cases that each show one earlier bug on real processes, 125 behaved, and none showed its bug. Most ran on the draft of the rules of one writer, and 32 of those that behaved also ran at 89de2382.
Some first had to list their program in `direct_clients`, send `Paddock-Seen`, or name a zone. Two failed to start at first, probably for the full file system, and two failed once for reasons that were not recorded.

Five gave no verdict. Three need the backup scripts that are gone. One no longer injects its fault, in 0.3.0 either. One saw a write to a read-only CSI volume refused, and then failed in its own clean-up.

The format also waited for a cut-off gateway of 0.3.0. At 3ee55a06 a restored disk stayed private, a second VM with the same token was refused, and `top` and status answered rightly.

## Not reached

The check has no client on vhost-user-blk or a mapped device, no lying gateway, and no real power cut. The commands of 0.3.0's manual were not compared.
