# What credentials can still do, and why

*9 January 2027.* A review listed every power that a revoked, limited or stolen credential has. Most were [bugs](bugs/README.md). These are the rest, judged by reading against [the list of promises](../tools/audit/promise-list.md).

## No promise is broken

| The power | Why it stays |
| --- | --- |
| A stolen node credential reads or destroys any disk. Data is not encrypted at rest, and the authority cannot be changed. | That is a node's role. V58 is about traffic, and V63 begins with the revocation. |
| A join token without a name admits many hosts, which can squat on names, and stay when its maker is revoked. | V59 binds a token to its role, name and time, and V143 promises that those hosts stay. |
| A newer node token admits a host under the name of a node that has never run. | That name has no data or vote yet, and any name makes the bearer a node. A `join` that failed is repeated in this way. |
| Strangers read the metrics, and can delay connections with handshakes. | V58 gives them the metrics. A flood gets them nothing, and whoever can send it can also fill the link. |
| A gateway sees all names. A project learns that a name is taken, and can attach its own disks anywhere. | V60 is about data and orders. A refusal of a taken name shows nothing else of that disk, and changes nothing. |
| A disk that an operator made and never attached is open to every gateway, and a gateway's socket ignores projects. | V60 closes disks that are attached or detached. V74 binds a project's credential, which no socket takes. |
| A node that is behind lets a gateway read a disk that has been detached from it. | It holds every write of a later generation until it has applied that entry. So it has only what that gateway was allowed to read. |
| Root in a container on the host's network can connect to the NVMe port. | V75 admits root on that host, and the kernel says that this is the same user. In a user namespace it is another, and was refused when we tried. |

We looked for a way to admit only the kernel's NVMe sockets. Their owner and cgroup are those of whoever asked for the connection, who may be the CSI driver in its container.
Such a container can read every NQN and secret in sysfs. Only root could see that no process has the socket, and the gateway is not root.

## Open

Each has an expected failure, which [the known issues](../docs/known-issues.md#security) name. No fix was built.

| The power | What a fix would take |
| --- | --- |
| A gateway ignores its disks' limits. | Each drive sees only its share of a disk's requests, mixed with repairs and retries. Drives would have to share a budget. |
| A gateway halves the pace of recovery, holds `wait` up for the grace period, or holds the format back. | An honest gateway with a slow link, a broken link or the old program sends the same messages. Ignoring those would stall its guests. |
| A revoked node keeps the key of the digests. | Every block's tag and every digest would have to be rewritten under a new key. |
| `credential issue --force` believes one revoked node. | The option exists for when no second node answers, and that host has only its own clock to check the answer by. |
