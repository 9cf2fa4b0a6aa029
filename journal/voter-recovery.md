# Voter recovery without attestation

This replaces the rule of [witnesses.md](witnesses.md). [The design](../docs/design.md#the-voter-recovery-rule) states the new one.

## Why attestation went

An attester vouched for a restarted voter's drive if it had seen that voter stop. Take two runs. In the first, n1 and n2 are killed, and n1 returns intact.
In the second, a firewall resets n3's links at that same moment, n1 and n2 commit more, and n1 returns with its drive as of that moment. n3 has received the same
packets in both, and n1 has the same drive. If the two go on in the first run, they begin a second history in the other. No evidence that n3 can have tells the runs apart.
The memory of n1's host does.

## Why the rule is right

Raft is safe if each voter votes as though it remembered everything. Allow one old drive at a time, until it has caught up, and any number of voters that owe.

- After a commit of its own proposal, a majority has gone on without the voter, and the voter has all that they have. If it is a new host, that majority already refuses the former one.
- With a note, the voter knows its true term and claim. It waits until its log is that long.
- In a survey, either its own log is whole, and it has forgotten nothing. Or it is the one old drive. Then every reply that counts is true, and the replies meet every majority.

Two majorities of an even number of voters have two voters in common. So with six or eight, any majority recovers by itself after a blackout.

## Five ways to get it wrong

An earlier form of the rule began a second history in each of these.

| Mistake | What happens |
| --- | --- |
| A forced voter's floor ends after a time | With no old drive, a wiped voter then elects a short log. |
| The claim of a corrupt log counts as a reply | Its lost entries had changed the voters, so the old drive asks too few. |
| Any file that outranks the note passes | An old file has another entry where the leader believes that it matches, and installs it. |
| The note comes without the revocation | A replaced host that never rebooted is proven by its note. |
| A late `force-quorum` reaches the next process | That process has an old drive. |

## What it costs

In how many of 30 runs ordering waited for `force-quorum`, with attestation → without, for nodes in three zones. The consensus tests in `waits.rs` assert the second figure for up to seven nodes, with one run for each zone.
A count of 10 or 20 means that it depends on the zone.

| Case | 3 or 4 nodes | 5 | 6 | 7 | 9 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Two zones are killed and one returns; or all are killed and one is wiped | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| All are killed, and one zone never returns | 30 → 0 | 20 → 0 | 20 → 0 | 10 → 0 | 10 → 0 | 10 → 0 |
| All hosts are shut down, or a blackout, and all return | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| A blackout of an idle cluster, and one log is corrupt | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| A blackout, and one node never returns | 30 → 30 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| A blackout or a shutdown at once, and one zone never returns | 30 → 30 | 20 → 20 | 20 → 0 | 10 → 0 | 10 → 0 | 10 → 0 |
| The same, with hosts that are shut down in turn | 30 → 30 | 20 → 20 | 22 → 0 | 10 → 0 | 8 → 0 | 14 → 1 |
| A blackout, and one drive is wiped | **0 → 30** | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| A blackout, and one zone is wiped | **0 → 30** | **0 → 20** | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| One zone's processes are dead, and a second zone loses power and returns | **0 → 30** | **0 → 20** | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| One zone is off, and a second reboots cleanly | 30 → 30 | **10 → 20** | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Two zones are shut down together, and one returns | **22, 17 → 30** | **2 → 20** | 7 → 0 | 0 → 0 | **0 → 3** | **0 → 2** |

- The five waits at 9 and 30 nodes in the last row each had seven voters. They were being moved away from the nodes that said goodbye, and the quorum ended between two steps.
  Four of seven are a bare majority. In the one wait after a shutdown in turn, five of eight voters ran. They were being moved too, and an unfinished change to nine would explain it, but that was not confirmed.
- One crash, one wipe or one reboot never needs an operator. Every wait has two or more hosts down together.
- A clean shutdown cannot do better with three voters. If A and B may go on without C, then A and C may have gone on without B, and A's drive may be a copy from the shutdown.
- The first node needs `force-quorum` if its host reboots while it is the only voter, or before its first start. It has no disks then.
- Seven nodes have six voters, so three that fail at once can stop ordering. An even split of the voters leaves neither side a quorum.
- The log's frames and the messages between voters changed, and `node.toml` has the key `notes`.

## Simpler rules

| Rule | Why not |
| --- | --- |
| No note | With three to five nodes, `kill -9` of two zones would need both back. |
| Take a wiped drive for the one bad drive | A wiped voter then takes an old one's word. |
| Hand the note to a running voter at a clean stop | The note and its copy must never both count, and that is attestation's kind of difficulty. |

## The notes

The store's note and the voter's share one module, `runtime/daemon/src/notes`, and one folder. A missing note is always safe, and a stale one never.

| Hazard | What happens |
| --- | --- |
| A note is removed | That is a loss of power. |
| The tmpfs is full | The note is emptied, and the node goes on. |
| A local user forges a note, plants a link, or moves the folder aside and back | Only a private folder of the same user counts, in a parent where nobody else can move it. No link is followed. |
| The folder is on a drive | The node runs without notes. |
| The node is run once by another user | Root removes the notes. Any other user is refused if the folder is root's. |
| The node is run with another environment | The folder is named in `node.toml`, and nowhere else. |
| `notes` is changed, and later changed back | The node remembers the last folder, and [removes that](bugs/notes-go-stale-when-their-folder-is-changed.md). |
| Another host has had the name | The newcomer revokes the older credentials, and the note names its credential's serial. |
| A copy of the drive has run elsewhere | It began [a later boot](bugs/copy-of-a-voter-votes-beside-it.md), and the voters ignore the one in the note. |
| A second process of the node runs on the host | The folder is locked, and it does not start. |
| A VM is reverted with its memory | That looks like a pause, and has no cure with three or five voters. A process that notices removes its notes. |

## Long runs

`bad_drives.rs` has one old drive at a time and any number of empty or damaged ones, and excuses no fork. The aim is 100,000 fresh seeds.

| Commit | Seeds | Result |
| --- | --- | --- |
| "Replace a voter that cannot write its event log", with the check that all drives become good | 36,750 with a replaced host, and 9,000 with a copied one, in blocks of 250 from 9,000,000, 9,100,000, 9,200,000 and 9,300,000 | No fork, and no other failure. |

Time ran out before the rest. The later change to [leases](bugs/copied-voter-grants-leases.md) has had only the seeds that CI runs.
