# Questions for separate machines

One machine cannot answer these.

1. **Does a real loss of power lose an acknowledged write, or leave a node that cannot start?** Our tests cut the power of drives that we imitate ourselves. They share our beliefs about what a kernel and a file system keep.
2. **How long does a guest stall in a wave with a second failure, over a real network?** On loopback a dead peer's sockets close at once, and a round trip takes microseconds. A real host dies in silence.

Five storage hosts in five zones, and one host for the load, are the fewest that can have stand-ins and a second failure.
