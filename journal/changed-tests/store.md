# Tests that changed with the store's keyed checksums

No test failed and was restaged. These were changed with the fixes:

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| `a_newer_format_is_refused_untouched` | It expects the program to know format 2. | The same refusal, on a device that takes no write. |
| the conformance suite, and the simulator | Guests' data is chosen so that all blocks have one CRC-32C. | It still differs for every stamp, block and sector. The simulator's sectors keep their bounds, and name their place in 32 bits where they had 64. |
| the conformance suite's `Bench::attempt` | It lets the time pass that the store asks for. | The store asks for none unless a read has failed. |
| the conformance suite's `Bench::read` | It clears the flag that tells an unreadable block from a corrupt one. | The flag is new, and `a_read_tells_an_unreadable_block_from_a_corrupt_one` checks it. |

## Review

- The test of a newer format, the suite's data and `Bench::attempt` are as strict as before.
- The simulator's sectors were less strict. One of odd length ended in zeroes, whatever was written, so a write that stopped a few bytes short would not have shown. The zeroes now follow the first word.
  Only sectors of under 32 bytes still end in them.
- The test of forged commits is as strict as the outside script. Its twin has the victim's id, settings and history, which is more than a gateway can learn, and it fails if the hash ignores the secret.
- The tests of forged digests each fail without their fix. They cancel one object's digest, where a second outside script cancelled a slot's. A slot's digest is a sum of the same hashes, so it has no test of its own.
  They did not try a resync's summary, which shows sums. A new story does.
- The last row and the new layout of sectors came with this review. A second review read both, and found them as strict: only the new flag is cleared, and every byte of a sector is still compared.
- A third review found `Bench::read` a little weaker than it need be: it also cleared the flag of a read without damage, and so would have missed a flag that outlasts its fault. It now clears it only beside damage.
