# A fuzzed gateway finishes a clone of its own disk

Seed 2531 of the fuzz target `membership` failed with "a gateway changed another's disk". The attacker had detached its own disk, which sealed that disk, and so finished a clone that waited for the seal. That is the rule, and 0.4.0 has it too. The seed reached it only because events have new fields.

The check now allows exactly that: the clone waited for a disk that the attacker had attached, that disk's top layer has been sealed, and the clone changes only by being finished.

An independent review found the first version nearly as strict. It allowed any new top layer, and the condition on the seal is that review's.
