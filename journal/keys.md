**Superseded in part by [one writer](one-writer.md).** Keys remain, but a gateway no longer guesses whether a program is a proxy.

# Keys

How does a disk know its client, when NBD does not say who that is?

## The problem

A disk used to belong to a host, with a list of that host's clients. The gateway guessed who each connection was: a process, an address, a proxy, or a name.
Each kind had its own rule for "has closed" and "has come back", and each fix of one guess broke another. Four bugs that lost data were left, all marked as
having no fix: [clients at one address](bugs/clients-at-one-address-cannot-be-told-apart.md), [one close of several](bugs/one-close-releases-an-awaited-disk.md),
[a leftover migration](bugs/migration-outlives-its-guest.md) and [a renamed host](bugs/replaced-guest-writes-at-a-renamed-host.md).
They had none as long as the gateway had to admit a client that it could not identify, and had to decide between "done" and "not done".

## The decision

Refuse what cannot be identified, and add a third answer. Every connection shows one key. A key that may or may not be done *lapses*: it keeps nobody out, and is
revoked once the disk changes. So no guess is needed, and a wrong one costs a refusal and not data. [The manual](../docs/ownership.md) has the rules.

| Option | Why not |
| --- | --- |
| Tokens only | `qemu-img` and the quick start would need an admin for each use. |
| A probe that tells a direct peer from a relay by how it reads | It admitted all 495 opens of real clients and none of 4,200 through relays, but `socat -b1` got in 41 times of 300, and it refuses clients that buffer. |
| A second key gets the disk read-only, as before | A second VM ran read-only on a disk that changed under it. Readers also needed their own rules for holds, bars and migrations. |

## What changed while it was built

- **A program's key includes the socket that it used.** With the process alone, a test program or a backup tool that talks to two gateways was one client, and losing a disk at one
  locked it out at the other for life. A hypervisor's key is its process alone, since its host may join again under another name.
  Plain `readmit` lets such a program back in, as it did before.
- **A client that only reads does not revoke a lapsed key for good.** Otherwise `qemu-img info` would end a client that could still resume. At first the next *write* revoked it, and waited for that event.
  The simulator then paused the leader just before such a write, which waited for an election. Now the open revokes it, and a close with no write undoes that.
- **A standby is promoted whenever its writer goes.** Before, a disk could have a destination and no source, and most of the migration's rules were about that state.
  So `--cancel` is refused once the source has closed.
- **The limit of 64 names counts per host,** so that one host cannot lock out another. It counts absent names too, since they can all become revoked at once.
- **A refusal waits for a probe through the log.** The gateway's own view may be old, and would refuse a VM whose predecessor has just closed.

## Wrong guesses

- That a new client always shows as a new attachment. One key can be used again, and a take-over that came late did not notice that. The simulator found it.
  Each use of an attachment now has its own position in the log.
- That a client which is displaced by another of its own host needs no new generation. A read that it had in flight returned its successor's write, in one seed of 1,470.
- That nothing would need the search for proxies any more. Without it a proxy's process is a key, and the commonest mistake would lose data in silence.

## What remains

A proxy that the search misses is itself the client. A write that the network delays lands for as long as its attachment lasts, since it looks like a new one.
Both are [stated limits](../docs/promises.md#what-paddock-survives). Each crash of a host leaves a lapsed or revoked key for each of its disks, which no later boot can prove ended. `readmit --force` forgets those.

## Dirty bitmaps of a key that lasts

A lost connection may come back for its bitmap, so the state remembers which snapshot each name meant, for 16 names. At first a key that had ever lost a connection kept every name, and a nightly backup with one token failed on its 17th night.
A larger bound would only delay that, and forgetting the oldest could give a wrong bitmap. But a connection that was closed never comes back. So the gateway now reports only the bitmaps of lost ones.
