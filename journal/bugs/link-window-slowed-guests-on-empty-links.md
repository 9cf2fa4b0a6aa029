# The window for the links slowed guests whose links were not full

## How it showed

Each case ran in the simulator with [the window](../link-window.md), and with a slack of 100 s, which turns it off.

| Case | Off | On | Mended |
| --- | --- | --- | --- |
| A stream of writes. The zones are 8, 8 and 30 ms away, and a near one hangs. | 60 MiB in 300 ms | under 2, and no recovery | over 50 |
| 32 MiB of holes are read, some seconds after one answer took 200 ms. | 3 ms | 1,747 ms | under 100 ms |
| After such an answer, 4 MiB go to three hung replicas. A read of another slot follows. | 1 ms | 10 s | under 1.25 s |

## Causes and fixes

- Each write had one prompt answer and one late one. The late one narrowed the window, and the prompt one kept it from learning a foreign delay. Now a node that is usually late is not listened to while another is prompt.
- Only answers with data moved the window, so holes and discards never widened it. Now a piece that ends half a second after the last such answer restores the first width.
- Stalled pieces leave the window only once a quick answer has shown that the links are clear, and nothing was sent that could get one. Now the gateway pings a host that owes it nothing.

## Failed tries for the first case

The figure is the longest wait of a light guest beside four workers' streams on 50 Mbit/s, which is 393 ms without any change.

| Try | What happened |
| --- | --- |
| Take off each answer what its node usually needs beyond the nearest one. | 543 ms. On a full link the nodes differ only by their places in its queue. |
| Do so only while the nearest is on time ("Try taking each node's detour off its answers whenever the nearest node is on time"). | 685 ms. The workers' foreign delays made it on time. |
| Do so only while it answers within the slack. | 393 ms, but 2.8 s on 52 to 56 Mbit/s. One old prompt answer made late ones look prompt, and they widened the window. So such an answer is now ignored, and not corrected. |

## What remains

- A stream is slow for about a second when all the zones that it needs are first over 10 ms away: at its start, or when the only near one stops.
- The four workers' figure depends on chance. From 45 to 56 Mbit/s it lies between 355 and 606 ms, with or without the first fix, and its story allows 400 ms at 50 Mbit/s.

## Test

The last three stories of `neighbours.rs`, each with a mutant.
