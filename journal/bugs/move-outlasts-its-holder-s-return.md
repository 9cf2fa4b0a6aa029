# A move that had begun while its holder was away stalled a slot with two sound holders

## How it showed

Outside testing found it in the simulator's seed 820016078, with the rules of 0.4.0. A slot had two running holders and a vacant seat. A read waited for two minutes, because a third node hung, which was only a move's destination.

It took these steps on nine real nodes in three zones:

1. One zone is stopped, so its seats become vacant.
2. A holder is told to drain, and is stopped. The leader opens a move for it.
3. The move's destination is cut off from the holders and the gateway, and the holder starts again.

With 0.4.0 a write was still waiting after 20 s. With the fix it took 0.7 s from the holder's start.

## Cause

Beside a vacant seat, a move's joint quorum needs both holders and the destination. So the balancer opens no move for a running holder there. But it asked that only when it opened a move, and the holder could return afterwards.

## Fix

Each batch asks the same question of the open moves, and calls off those that fail it. Only the leader's plan changes, so no format is needed.

## Cost

What such a move had copied is copied again, once the slot has three holders. A guest can still wait for the one batch that follows the holder's return.

## Wrong guess

The first trial on real processes cut the returning holder off from two voters. It got no lease, and both programs stalled for that reason.

## Test

`a_move_beside_a_vacant_seat_is_called_off_when_its_outgoing_replica_returns`
