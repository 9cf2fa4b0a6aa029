# A gateway vouches for an unverified drive

## The problem

C's seat is vacant or a stand-in's. A's drive dies, and B loses power. Nothing can verify B, so the slot's data counted as lost, and `accept-loss` cut its guests off.
That failed every check of the promises with losses of power, although B had lost nothing. An independent review noted that [the proof](bugs/exclusion-rules-out-the-last-copy.md#cost) needs the gateway to have restarted.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The operator vouches for B, as for two whole copies. | It would pass those checks. But a drive that has gone back would then give older data where it gave an error. |
| `accept-loss` spares the disks whose gateways have [floors](floors.md). | Floors can be pushed out, and end with a crash. It also needs a new command. |
| The gateway logs the watermark that it last saw. | The state does not keep the watermark of a rejoin. |
| The gateway sends that watermark to B. | Chosen. B knows what it rejoined with, and reports its seat as verified in the usual way. No operator is needed. |

## Why it is safe

Every answer carries the store's watermark, so the last covers each write that B has acknowledged to this gateway. It covers the disk's other writes too if B sent it after the attachment and after any flattening, and the disk is clean.
The seat must have been verified in the boot of that watermark, and B must have come straight from that boot. Otherwise a second loss of power would hide what the first had taken.
A stand-in that got its seat after the attachment, and has never answered this gateway, has acknowledged nothing.

B waits for the gateways of all the slot's disks, so one that lies harms only its own disk and that disk's clones. B takes no vouch after an operator's override, nor in a slot that running drives can verify.
No event could verify a stand-in, so `StandInVerified` is new.

## Stalled slots

At first a vouch counted only where the slot's data would otherwise be lost. So after a blackout of the storage hosts alone, one host that stayed off held its slots up until an operator came, although every gateway knew that the other drives were whole.
The argument above never asks why the third drive is missing, so a vouch now counts in every stalled slot. Stand-ins made that more useful, since a slot with one needs three hosts back.

A slot needs the word of all its disks. So one closed disk keeps the others of its slot waiting, and at 200,000 disks a slot has six. A vouch for single disks would need verification by disk, and was not built.

## What remains

Take two runs in which A is wiped, and B and the gateway lose power. In one, A and B have just acknowledged a write, and B goes back to before it. In the other, that write was never sent.
All drives, memories and logs are the same, and a guest that goes on would get older data in the first. So it must be cut off in both.

A disk that is closed, unclean or being flattened or reconciled has no vouch either, nor one whose gateway has never heard B in that boot. That proof does not cover all of those, and nothing was tried for them.
`the_last_holder_of_a_slot_needs_no_operator_although_its_gateway_has_lost_power_too` is expected to fail.
The outside check `mix_with_old_drives` still fails with losses of power. In our one run, the gateways had restarted and a quorum was forced.

## A wrong guess

We first sent the vouch like any request, which waits while its drive is silent. But an unverified drive holds its reads back, and so looked silent whenever the vouch was due.
