# When may a store be given up?

## The problem

[Five bugs](bugs/removals-and-conversions-give-up-last-copies.md) had one cause. The balancer, the eraser, two API routes and `apply` each decided by themselves whether a store was still needed, mostly from lists of damage. Those lists hold 64 blocks, and lag by a second or more.
Only the replica's own deletion of an old copy was sound, since it first offers that copy to three verified holders.

## The options

| Option | Verdict |
| --- | --- |
| Ask the heartbeats whether the store is empty, and whether anybody has unlisted damage. | Built first, in 0c041643, and kept for formats 3 and 4. But `apply` cannot see heartbeats, so a late `Retire` still passes after a rejoin. |
| Have the replica propose its own retirement. | It needs no record, but a node has many drives, and a conversion must ask again after its drive has closed. |
| Take the word only in the epoch in which it was given. | Not built. Other drives' moves make epochs all the time, and could starve it. |
| Log the word with its epoch, and record when the drive last went back into service. | Chosen. A leaving drive gets no new seat, so the word holds until that or a rejoin. |
| Never end the removal of an absent drive without force. | Not built. Every dead drive would need `--force`, and operators would learn to type it always. |

## The decision

`Drive::contents` is `Wanted`, `Emptied` or `Abandoned`. `core/catalogue/src/giving_up.rs` answers every question about it, for `apply`, the balancer, the API, the daemon and the simulator.

An absent store still depends on the lists, so its removal is no longer a bar: the store may rejoin, offer its copies, and retire again. It needs no table of its own, since a removed drive's record keeps its store's id until the number is used again, which [takes force](bugs/removed-drive-s-number-is-used-again.md).

A drive's stages are not one stored enum. Formats 3 and 4 fix the fields `removal` and `conversion`, and a second copy of those would have to be kept equal. The two missing stages became variants of the enums that exist: `Trouble::Erasing` and `Conversion::Refilling`.

`tools/model` has no removals, so the rule was not modelled. The simulator now runs conversions. Whenever a store is given up or erased without force, it checks that each acknowledged write which is whole there is whole on another drive.

## What remains

- `drive encrypt --force` and `node replace-drive` give up a running store by the operator's decision, and its old copies with it.
