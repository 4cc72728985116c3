# 2021: a drain dropped what a viewer's pacer held

**Found by** a model that worked on rooms, by reading.

**Cause.** `handoff.Decode` joined a handoff state's parts field by field, and left out `Backlogs`. So the fix of bug 801 never ran in a real drain, and video that a viewer on a narrow link still awaited was skipped.
The forwarder's tests hand the state over without that step.

**Fix.** The field is joined too. `proto.Merge` would need no list of fields, but copies every packet during the drain's gap.

**Test.** `TestDecodeKeepsEveryFieldOfEveryPart` failed before. It fills the lists by reflection, so it also covers those that are added later.
