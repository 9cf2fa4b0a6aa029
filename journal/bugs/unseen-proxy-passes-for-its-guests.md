**Superseded by [one writer](../one-writer.md).** What this file leaves open is no longer so.

# A proxy that had accepted no connection, or that another user ran, passed for its VMs

## How it showed

It was a stated limit, which a review of the known bugs reopened. Behind `ssh -R`, or any proxy beside the packaged gateway, all VMs were one client, and the proxy's end freed their disks.
An independent test of the clients also found that with `hidepid`, QEMU passed for a mere program.

## Cause

A process was admitted unless it was seen to hold an accepted connection. So the gateway failed open whenever it could not look.

## Fix

A process needs a name or a token if the gateway cannot look into it, if it is connected to another machine, or if it is a known proxy. `[nbd] direct_clients` lists the exceptions.
The packaged gateway can look into no other user's process, so there plain names are now only for listed programs.

| Other cure | Why not |
| --- | --- |
| A process that ends without `NBD_CMD_DISC` keeps its disk. | It is not safe. Two VMs behind one proxy still share a disk, and the restarted proxy has a new key, under which a replaced VM gets in after a readmission. It also leaves every killed script's disk to an operator. |
| Admit only listed programs at every gateway. | It is safe, but refuses every script on `paddock dev`, and listing `python3` would admit a proxy in Python again. |
| Send one byte beyond the greeting, and see whether the peer reads ahead, as a relay does. | A real client sends its option and reads at once, so it has taken the byte too. |

These were only reasoned through.

The first version judged every connection anew. An independent test of the fix showed that it locked out a client which had dialed another machine after opening its disk, once the gateway restarted.
A process that the export has on record is now refused only for an accepted connection, as before. That also carries running clients through the upgrade.
The same test got in with a UDP socket, since only TCP counted. Other transports now count too, of which only UDP has a test.

## The second fix: the peer must show that it is a client

That left an unknown proxy with only pipes or dialed local connections, beside a gateway that can look into it. No list of a process's descriptors tells that from a script, which has pipes to its children too.
A full list of programs would have refused every script, and listing `python3` would have let a proxy in Python through.

The idea of reading ahead had been dropped too early. A client does take the extra byte, but only *after* it has answered the greeting. A proxy takes it in the same read as the greeting, and so *before* any answer can exist.
The gateway need not look in between. Linux wakes a socket's writer when the last byte is read, and its reader when the answer comes, and epoll lists the two in that order.
The extra byte is the first of the next answer, which is zero for every option, so the stream's bytes are the same as before.

So an unlisted process gets a plain name only if its answer came first. That replaces the list of known proxies, and the search for connections to other machines over TCP, UDP, SCTP, MPTCP and vsock.
The search for an accepted connection stays, since it finds proxies that speak NBD, such as nbdkit.
A review of this argument found that `qemu-nbd` and `qemu-storage-daemon` passed for hypervisors. They and nbdkit can dial before they accept, so all three now need a name.

An independent test of this fix found 5 of 151,768 handshakes never answered. The gateway waited for the answer's event in its second epoll, which Linux fills just after the one that wakes it. It now asks the socket itself.

An independent test of the drivers found that the packaged gateway refused Proxmox's restores, since `vma` and `pbs-restore` run as root and were not listed. They now are.
`qm enroll-efi-keys` uses `qemu-storage-daemon`, which can be a proxy, so an operator must list that.

## The third fix: doubt keeps the disk

Dropping the search for remote connections was a mistake, which a review of the changed tests found. A remote proxy that speaks NBD does not read ahead, and was admitted again. That search is back, and a listener now counts too.

Any other unlisted program may still be a proxy. So one whose process ends without `NBD_CMD_DISC` keeps its disk for the hold, like a name. If it then loses the disk, its host is barred, which keeps the restarted proxy out.
The bar answers the first objection to this cure. A successor on the same host sets none, since a script that was killed could otherwise never be run again.

Holding the disk at every close without `NBD_CMD_DISC` would also cover a proxy that lives on. It was not built, since libnbd closes in that way by default, and so do the project's own load generators. Their next open on another host would wait for two minutes with no fault at all.

## The fourth fix: any listener counts

A listener with an abstract name had been exempt, since that is a usual lock. No proof covered it, so such a program now needs a name. A lock that only binds, as those of `paddock dev` now do, still passes.
That is the part of e3bc8b58 that could be kept. The rest refuses the manual's script on libnbd, and listing `python3` for its sake would admit more proxies than get in today.
`an_unlisted_program_that_listens_or_may_reach_another_machine_needs_a_name` failed without it.

## What remains

A proxy that speaks NBD itself, or whose client answers a greeting that it has not read, if it has only pipes, or local connections that it has dialed.
It must also close its connection while it lives, end while it has none, or have its guest replaced on its own host. A script does each of those. In one run, a program reads the greeting, opens the disk, and writes what a pipe brings from a replaced VM.
In another, the same program writes what the pipe brings from a new VM. The gateway gets the same bytes from the same program, and no other process of Paddock has any contact with either. So it can only refuse both, and with them every script. That was tried in e3bc8b58. QEMU went on working, but a script on libnbd was refused on `paddock dev`, and the only way to admit it, listing `python3`, would also admit every proxy in Python that is caught today.

## Cost

A script that is killed keeps its disk for two minutes. So can one that closes without `NBD_CMD_DISC` and ends at once, if its gateway sees the close late. A script that listens or talks to another machine needs a name.
Unlisted programs of other users need a name, and so do all programs under `hidepid` until the gateway has that mount's group. So does an unlisted client that reads the greeting through a buffer.
An unlisted client gets its first answer in two parts, and must cope with a short read. Each handshake reads four more files in `/proc`. No request costs more.

## Test

*cluster* the tests in `nbd/plain_names.rs`, of which the last is expected to fail, and those in `read_ahead.rs` and `relays.rs`. No real `ssh -R` was run.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds for a program with nothing but pipes and dialed sockets. It did not cover an unknown proxy that already listens when it dials, which is now refused.
