# Changed test: the seeded fuzzing of a coalesce

The `membership` target failed with "no longer gets deep" when events were added, since that changes what every seed means.
Its start "with a coalesce" still needed one exact `Transferred` event, which 6,000 seeds no longer hit.
That start stays, and another has the event applied. So the milestone now shows that coalesced states are fuzzed, and no longer that random events have ended a coalesce.

A review then found that any accepted event reached that milestone. It now needs a step that gives a disk its first alias.
One kind of step ends the transfers that are ready, as an honest node would, so the milestone no longer depends on guessing an event.

An independent review (model-labelled) finds it as strict as the first form. The count of runs and every other milestone are the same, and a start that is already coalesced no longer reaches this one.
The new kind of step takes a tenth of the steps that went to random events.
