# How is the replicated state divided?

## The problem

One crate held nodes, slots, disks, keys, credentials and quotas. `State` had 388 methods, and `Change`, which applied events, had 265. Any of them could call any other.
A command was a row in about twenty functions of seven files, most of which ended in a default, so a forgotten row compiled. A gateway's excerpt had the whole state's type.
A review found all this by counting. It also found [one check that had gone blind](bugs/check-of-callers-misses-a-creation.md).

Stored logs had to replay to the same bytes, and the rest of the program was changing at the same time. So callers were to stay as they were.

## The parts

`topology` knows no disks, `catalogue` knows no rule about users, and `access` does not know the log. Each holds the one below it, and `membership` holds `access`. `state-base` has what they share.

| At commit 9b46e387 | Lines | Methods of its state | Methods of its `Change` |
| --- | --- | --- | --- |
| before, at 5d420f22 | 18,792 | 388 | 265 |
| `topology` | 7,270 | 187 | 88 |
| `catalogue` | 3,934 | 85 | 75 |
| `access` | 3,600 | 81 | 92 |
| `membership` | 4,425 | 58 | 18 |
| `state-base` | 575 | | |

Lines are those of `src`, and methods are the functions in a type's own `impl` blocks. The split added about 1,000 lines, for imports and for the seams. Outside these crates it changed 15 lines of Rust in six files.
`Topology` is still large. Members and slots could be parted next.

| Option | Why not |
| --- | --- |
| Three parts side by side, which share nothing | A disk's creation takes slots, and nearly every rule about keys reads the disk. Each call would name two or three parts. |
| Extension traits on one `State` | The methods move, but each still sees everything, and every caller needs imports. |
| A trait by which the catalogue calls back into access | It keeps the circle, and hides it. |
| **Layers, each of which dereferences to the next** | Chosen. It is no smart pointer, but `View` already worked so, and a function can now ask for `&Topology` alone. Only reading goes through it. |

Only the last was built. The calls that went upwards needed three cures.

- **The caller moves up.** Removing a disk, a snapshot or a generation's writer first deals with clients in `access`, and then calls the catalogue.
- **The lower part reports.** The topology lists the gateways that came or went, and the catalogue the disks that it deleted. The part above reads those lists before the next event.
- **The lower part is told.** A rejoin gets the drives that may hold a lost block as an argument, and the credentials as a trait of five methods.

Three borders are not where the names would put them, because formats 2 and 3 encode by position. The types of keys and attachments are in the catalogue, since a `Disk` contains them. `Refusal` is one enum in `state-base`. `Event` is one enum in `membership`, so a new event still has a variant, an arm and a format there.
The parts' tables are public fields, for the encoding and the excerpts. Outside `membership`, nothing can get a part of a `State` mutably.

## Rebuilding

This is `cargo build -p paddock-membership` in the development profile after a one-line change, with incremental compilation off. It ran three times each, on four cores of a busy machine.

| The change is in | Seconds | Seconds of CPU |
| --- | --- | --- |
| the one crate, before | 39 to 41 | 111 to 113 |
| `membership` | 12 to 13 | 29 to 38 |
| `access` | 17 to 22 | 57 to 71 |
| `topology` | 29 to 30 | 100 to 103 |

The hope was also to spare the crates that depend on the state. That failed: they take `View`, `Entry` or `Event` from `membership`, so all are still rebuilt.

## Commands

A command is now one function in its part, which returns its `Rules`, and one entry in `membership/src/command.rs`. The shared checks read its terms: what it acts on, and which topics it decides or depends on. Topics replace a match over pairs of commands.

| Option | Why not |
| --- | --- |
| A struct for each command, with a trait | It is the usual shape, but about 780 places outside the state name a variant. |
| An enum for each part | The same, and the stored numbers of the parts' commands are interleaved. |
| The flat enum below the parts, with a partial match in each | Every argument's type sinks too, and a command that no part claims compiles. |
| **The flat enum, made by a macro from a list of calls** | Chosen. |

Asking for a command's rules allocates a few boxes. That matters only where a late command is compared with those since, and it was not measured. Commands that depend on no topic now skip that comparison.
Two matches on commands remain, and neither needs a row for an ordinary one: the further checks in `apply/strict.rs`, and the labels of new disks in `projects.rs`.

## How we know that nothing changed

For one run, `State::apply` also decoded its state into a copy of the earlier crate, applied the entry there, and compared outcomes, audit records and encoded bytes. States of over 3,000 slots were left out, for speed.
All 1,145 tests passed so after the split, among them the stories and the archives of formats 1 to 3. After the change of commands, 1,213 did, with costs and formats compared too.
Up to 40 random commands of each kind were also compared pair by pair, as to which voids which. No difference turned up. The comparison itself was never committed.

## The excerpt's type

The gateway's crates and the front ends now see an `Excerpt`, which has about 60 of the state's questions. Listing them showed three that an excerpt could not answer.
`last_departure` reads a field that excerpts leave out, and the caller wanted `last_rejoin`. `has_background_work` and `is_to_attach_at` read the lists of damage. None had done harm, since only a node acts on those two.

A second set of tables for excerpts was the alternative. It would have needed a second copy of each query. So the voters' feed and the learner still assemble a `State`, and the type guards only the code that serves guests.
It does not stop a question about a disk that the excerpt does not cover, or about another host's keys.

## Smaller cures

- **Who may propose an event** is one table, in `proposer.rs`. Two functions had to agree before.
- **An entry's size** is measured. The log and the view keep the result, since a drive's thread and each push to a learner ask for it.
- **`Seats<T>`** is an alias of an array. A new type would have needed the methods of arrays again. The packed rows and the zones' ranking still rely on there being three.
- **Words.** In the state's names, a *seal* is a layer's and a *mark* is a point in the history. A *token* is a client's, and the other kind is a *join token*. A *note* is a host's file, and the verb is *record*.
