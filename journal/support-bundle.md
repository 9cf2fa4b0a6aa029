# What goes into a support bundle, and how does it get there?

An operator who asked for help had to gather status, settings and the logs of every host by hand, and could not tell what in them was secret.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Nodes' logs | SSH, which Paddock needs nowhere else. Having each node run `journalctl`, which its user may not. | Each process keeps its latest 256 KiB in memory, and a node serves them. The command adds its own host's journal, which has what came before a crash. |
| Gateways' logs | A port on each hypervisor, or relaying through the voters. A gateway listens to nobody in the cluster. | The command runs on that host too. |
| The list of disks | It is 160 MB at 200,000 disks, and is full of tenants' labels. | Left out. Status names the disks in trouble. |
| Secrets | Trusting that no line has one. | Only what the API gives goes in, so no file of a host can. Attachments' tokens are masked. |

The last row was no precaution: the test's bundle has a masked token, from ordinary use. For that reason a credential that may only read cannot fetch a node's log.
Only the chosen options were built.
