# Fuzzing

**Question.** One well-formed frame of 18 bytes, with the largest possible position in it, ended any node. The tests of hostile
input all stopped at the decoder. How do made-up messages get past the first check, and what do they find?

## Making messages

| Option | Verdict |
| --- | --- |
| Mutate encoded bytes. | Not tried. A request must name the current epoch, a disk and its generation to get anywhere, and ids are 64-bit hashes. |
| Derive `Arbitrary` on every message. | Not tried. It puts a feature into five crates, and still knows no valid id. |
| A hand-written list of variants. | It is out of date with the next event, and nothing says so. |
| A serde `Deserializer` that is driven by the fuzzer's bytes, with a dictionary that a `Serializer` collects from the state. | Chosen. The events for disk ownership were added on the same day, and were fuzzed with no change to the generator. |

The first generator took each number from near the record that it had last picked. That pairs a disk with its generation, but
two layers of one record came out the same, so no fold was ever accepted. Now a struct that the state has is copied field by field.

Coverage showed a second gap that a passing run hid: no slot ever moved and no loss was ever accepted, because both take many
right steps. The `membership` target now starts from one of four states. That is also why each target has milestones that its test requires.

The targets have small drivers of their own, and do not run inside the simulator. Its random delays would make every input look
new to a fuzzer that is guided by coverage.

## Does it find anything?

With the fix for that frame taken out, the `replica` target found the overflow from an empty corpus in three runs of three:
after 308, 364 and 3,450 inputs, which took 2, 2 and 13 s.

It also found that `paddock disk apply` accepted a diff whose checksums were sound, but whose records lay outside the disk. Such
a diff failed halfway, after it had changed the disk. The reader now refuses it first.

The third find was a wrong answer, and came only with a stricter check. The `membership` target first let a gateway change
any disk that was *open* to it, which by default is every disk. Once it allowed only those that the gateway could really use,
the first seeded input failed: between a take-over and the next attachment, any host, even the fenced one, could declare the
disk swept. A write that the old host had left on one holder could then appear after a read had missed it (R8). A
gateway's notice now counts only while the disk is attached.

One find was the target's own fault. After four minutes on eight cores, `store` made recovery stop with "two objects share a table".
The first answer was to take such an index for ruined. A trace then showed that the target gave the store the same id at every start,
so a store that was ruined twice got its first id back, under which the first store's old pages were valid again. A node draws that id
at random. With a new id at each start the input passes on the unchanged store, so the change to recovery was taken back.

## How deep it gets

Lines of each target's own crate that its corpus reaches, by `-Cinstrument-coverage`, after at most twenty minutes of one core each:

| `replica` (with `wire`) | `consensus` | `membership` | `store` | `nbd` | `virtqueue` | `diff` |
| --- | --- | --- | --- | --- | --- | --- |
| 89% | 92% | 88% | 89% | 96% | 98% | 98% |

Four checks were then taken out on purpose, and `replica` was given 100 s on one core for each, from an empty corpus. It found only
one, because most of its requests named the first disk. Aimed at every disk alike, it found the missing checks of readers and of
writers, after 1,210 and 381 inputs. It did not find a gateway's write into a fold, or a lone copy left by reconciliation, in that
time. The simulator has a story for each of those.
