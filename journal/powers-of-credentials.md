# What credentials can still do, and why

*9 January 2027.* A review listed every power that a revoked, limited or stolen credential has. Most were [bugs](bugs/README.md). These are the rest, judged by reading against [the list of promises](../tools/audit/promise-list.md).
A case that only a promise's exception covers counts as a breach.

## No promise is broken

| The power | Why it stays |
| --- | --- |
| A stolen node credential reads or destroys any disk. Data is not encrypted at rest, and the authority cannot be changed. | That is a node's role. V58 is about traffic, and V63 begins with the revocation. |
| A join token without a name admits many hosts, which can squat on names, and stay when its maker is revoked. | V59 binds a token to its role, name and time, and V143 promises that those hosts stay. |
| A newer node token admits a host under the name of a node that has never run. | That name has no data or vote yet, and any name makes the bearer a node. A `join` that failed is repeated in this way. |
| Two Cinder attachments of one host share a token. | Cinder allows a second only for the same instance. V76 is about hosts, and [the last one's end fences that](bugs/cinder-leaves-a-shared-token.md). |
| Strangers read the metrics. | V58 gives them those. |
| A gateway sees all names. A project can attach its own disks anywhere. | V60 is about data and orders, and V74 about other disks. |
| A gateway holds `wait` up for the grace period, and then makes it fail. | V61 forbids only a wait without end. An honest host that is cut off says the same, and `wait` must fail for that. It is a known issue all the same. |
| A gateway keeps a plain eviction out of date. | A plain eviction must spare a client that has just opened the disk. Neither a forced one nor a revocation can be resisted. |
| Root in a container on the host's network can connect to the NVMe port. | V75 admits root on that host, and the kernel says that this is the same user. In a user namespace it is another, and was refused when we tried. |

We looked for a way to admit only the kernel's NVMe sockets. Their owner and cgroup are those of whoever asked for the connection, who may be the CSI driver in its container.
Such a container can read every NQN and secret in sysfs. Only root could see that no process has the socket, and the gateway is not root.

## Open

Each has an expected failure, which [the known issues](../docs/known-issues.md#security) name. No fix was built.

| The power | What a fix would take |
| --- | --- |
| A gateway ignores its disks' limits, and slows other hosts with that or with requests for excerpts. | Each drive sees only its share of a disk's requests, mixed with repairs and retries. Drives would have to share a budget. An honest host with many disks needs its share of the control thread. |
| A gateway halves the pace of recovery, or holds a plain `roll` or the format back. | An honest gateway with a slow link, a broken link or the old program sends the same messages. Ignoring those would stall its guests. |
| A disk that is not private and was never attached is open to every gateway. | A VM must start on any host by its disk's name alone. A hostile gateway asks just as that host's would. Closing such disks would refuse every stopped VM after an upgrade. |
| A project learns that a name is taken. A gateway's socket ignores projects. | An NBD client names its disk and no project, so names would need a new form, and clients a credential. Tokens on a gateway that is not trusted give the second. |
| Strangers with many addresses push out handshakes. | Until its handshake ends, an honest client at a new address looks like any of them. Sparing the members' addresses would help neither gateways nor admins. |
| A revoked node keeps the key of the digests. | The key is derived from the authority, so this takes a change of the authority, and a rewrite of every block's tag and every digest. A reconciliation that ignored digests after a revocation would not do: a store does not list an object whose digest is that of an empty one. |
| `credential issue --force` believes one revoked node. | The option exists for when no second node answers, and that host has only its own clock to check the answer by. |
