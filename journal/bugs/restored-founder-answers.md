# A restored first node answered at once, and could then stop the sound majority

## How it showed

The first node's whole host was put back to just after `init`, and started first after a power cut. It elected itself, listed no disks, and once its history was the longer one, stopped the other nodes.
Found by the outside check of cdf07e0.

## Cause

A sole voter took its own log for proof, and of two histories the shorter one stopped.

## Fix

A sole voter needs its note, or the operator. `paddock init` writes the first note, so an image from before the first start founds nothing either. [A host without notes](founder-without-notes-founds-again.md) came later.

## Cost

The first node needs `force-quorum` if its host reboots before there are three voters. It has no disks then.

## Test

`a_sole_voter_that_has_run_before_needs_its_note_or_the_operator` and `a_copy_of_the_founder_from_before_its_first_start_founds_nothing`.

## Attack

The reproduction was run again, with notes and without, and the founder waited. By reading: every start uses up the first note, also one that has a note of its own. Nothing was found.
