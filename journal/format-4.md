# Format 4: how does the state grow without tricks, and how do old rules end?

## The problem

Format 3 was positional. A new table took five edits in `additions.rs`, a new field of a record was impossible, and a message could grow only at its very end. Code compared formats in 29 places without saying what it waited for.
Four events only selected a rule, and one of them had blinded a check of the simulator. One dead node kept a cluster under format 2's rules, which lose data.

## Named features

A feature is a constant beside its code, and not a variant of a central enum. So adding one touches no shared file.

## Numbered fields

One type must have two encodings while 0.3.0 runs beside it: format 3's bytes, and one that can grow.

| Option | Verdict |
| --- | --- |
| `minicbor`'s or `prost`'s derive | Every field of about a hundred types needs a number, beside the derive that format 3 needs. Persistent maps and ids need adapters. Not built, so not measured. |
| Frozen copies of format 3's types | Thousands of lines, and a conversion for each. |
| Postcard, with fields that exist only from some format on | The fastest and smallest. But a reader must know the writer's format, and can skip nothing. It is kept for digests. |
| A second serde encoding, and an attribute that hides a field from postcard | Chosen. No existing type changed. |

These are for 1,000 nodes and 200,000 disks with seven snapshots each. The example of the commit "Compare encodings of a state of 200,000 disks" measured them: the best of three, compiled with `opt-level=3` against a debug build of the libraries, on a busy machine. Trust the ratios more than the times.

| Encoding | MiB | Encoding, s | Decoding, s | A variant is known by |
| --- | --- | --- | --- | --- |
| postcard (format 3) | 106 | 0.9 | 0.9 | its place |
| **postbag, slim** | 119 | 2.7 | 4.2 | its place |
| the same, with the three largest tables encoded apart | 119 | 2.6 | 3.6 | its place |
| postbag, with names | 498 | 5.5 | 10.3 | its name |
| MessagePack, with arrays (`rmp-serde`) | 145 | 1.1 | 1.0 | its name |
| CBOR, with names (`minicbor-serde`) | 482 | 2.3 | 1.8 | its name |

**The choice costs time.** At that size a node starts about 3 s later, and a compaction of its log takes 2 s longer on the thread that writes it.
MessagePack would not cost that. But it stores the names of variants, so a harmless renaming would make every node's snapshot unreadable, and a test would notice only for the variants in an archive. It also refuses a field that it does not know. Postbag has the one rule that postcard already had: keep the order.
Postbag was chosen before it was measured, on the guess that a fork of postcard would be about as fast. That was wrong. It passes each byte through a reader for every enclosing struct, and allocates for each struct.
Encoding the large tables apart was to avoid the first of those. It gained a seventh, and was removed: see the commit "Try encoding the state's large tables apart".

**So postbag now only writes, and `numbered_reader.rs` reads the same bytes.** It reads each struct from a slice, and joins the chunks of a long one in place.
Decoding the 26 MiB of `--example wave` took 2.0 s before, and 0.46 s after. Each is the least of three tries, on a busy machine and without link-time optimisation.
The price is 300 lines of our own that parse what peers send. Tests hold them to postbag's answer for every value of every byte of a sample.
Changing the library would have changed the bytes on the last day, for MessagePack's faults above.

A field's number is its place in its struct. Explicit numbers would have meant names for all existing fields, or an attribute on each.

### Which values are numbered

A snapshot of format 4 always is. Events, parts of excerpts and messages stay positional unless an added field is set in them. An old program that returns after the rise therefore still reads the rise, and stops with a clear message.
Postcard fails on an added field that is set, so no path loses one in silence. Only messages drop such fields, while the sender's cluster is in format 3.

An old program cannot open a numbered snapshot. A small positional state in front of it would tell that program of the format. That was rejected, because the program would install an empty state, and its stores might act on that. It gets a message of an unknown version instead, and logs that it needs an upgrade.

Release 0.3.0 can apply the rise, and save the result before it stops. That state lacks the rise's conversions. So a positional snapshot that claims format 4 counts as damaged, and the node fetches another.

## One event for a command

In format 4, a plain `Command` has every check, losses are noted from the start, and each revocation of a node gets a digest. The events that selected those rules remain for format 3. `PrivateCreation` also still marks an operator's import of a private backup.
Every node saves a snapshot once it has installed a rise. So the release after this one needs format 3's rules only to open clusters that 0.3.0 has stopped.

## The wait for the rise

No disk is served before format 3: no node rejoins, and no gateway admits a client. Holding the views back from the whole process was simpler, but `status` and `force-quorum` need them. The rise to format 3 waits for no absent process.

Format 4's cures wait for its rise, as format 3's did. They cannot do otherwise while 0.3.0 runs. So that wait is bounded, and loud:

- A node that is out no longer counts. That brings back [an earlier bug](bugs/hold-on-the-format-lapses.md): a hold on one node lapses with that node. The guide now says to hold every node. A way back that closes seemed the lesser harm than cures that never begin.
- [An absent host with guests counts](bugs/rise-passes-a-gateway-that-is-cut-off.md) until it is evicted.
- Once only absent hosts are awaited, status warns with `UPGRADE_STUCK`.
- A forced quorum raises the format first.

## Release 0.2.0, and the converter

A message of 0.2.0 lacks a last field, which is how it is recognised and refused. The converter for format 1 is a second program of the same Cargo package, so that every way to build or install `paddock` provides it.
`paddock upgrade` becomes that program, and starts no child. So a signal that ends the command ends the conversion, and the test that cuts the power at each system call needed no change.

## What real programs showed

With the programs of 0.3.0 and 0.2.0, on one machine:

- `cargo xtask upgrade-from` passed. The longest stall apart from the gateways' restarts was 31 ms, in one run of a debug build on a busy machine.
- A cluster that was rolled with `hold_format = 3` went back to 0.3.0, with a snapshot and a clone that the new program had made.
- A node and a gateway of 0.3.0 that returned after the rise stopped, and asked for an upgrade. The node then rejoined with the new program.
- A gateway of 0.3.0 with a guest was cut off for 8 s, and the format waited.
- A node that was started among nodes of 0.2.0 stayed away, and logged why. The stopped cluster then rose from format 2 to 4.
- The command line of 0.3.0 failed on every request to a new node. A new rule refused its `Idempotency-Key` on reads too, and no test ran the old client. The rule now concerns only commands, and `upgrade-from` runs the old client.
