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

## What remains

A gateway that can look into an unknown proxy misses it, if that uses only pipes or local connections that it has dialed. Scripts have those too.

## Cost

Unlisted programs of other users need a name, and so do all programs under `hidepid` until the gateway has that mount's group. No request costs more.

## Test

*cluster* the three tests in `nbd/plain_names.rs`, which fail without the fix, and `a_tunnel_is_recognised_by_its_connection_to_another_machine`. No real `ssh -R` was run.
