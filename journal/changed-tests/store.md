# Tests that changed with the store's keyed checksums

No test failed and was restaged. These were changed with the fixes:

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| `a_newer_format_is_refused_untouched` | It expects the program to know format 2. | The same refusal, on a device that takes no write. |
| the conformance suite, and the simulator | Guests' data is chosen so that all blocks have one CRC-32C. | It still differs for every stamp, block and sector. The simulator's sectors keep their bounds, and name their place in 32 bits where they had 64. |
| the conformance suite's `Bench::attempt` | It lets the time pass that the store asks for. | The store asks for none unless a read has failed. |
