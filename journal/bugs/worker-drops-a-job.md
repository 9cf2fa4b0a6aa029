# A worker dropped a job from a view that it had not seen

## How it showed

On a busy machine, a snapshot of a disk whose gateway had been killed stayed pending. In `paddock-bench night`, a few reconciliations took ten seconds, until another replica helped.

## Cause

A view became readable a moment before its subscribers were told of it. In that moment a node could find a job in the view and post it to a worker, which looked for it in the previous view.
That was harmless while every view posted every job again. It no longer was once [only changed disks are visited](../revisions.md).

## Fix

Subscribers are told under the lock that publishes the view.

## Test

`once_one_subscriber_can_act_on_a_view_every_subscription_has_it`. The simulator has no threads, so it could not show this.
