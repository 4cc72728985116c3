# 4344. An egress said nothing of its file's holes

**Found by** a model that dropped a camera's large packets for 8 s under a track's egress.

**Showed as** `EGRESS_COMPLETE` with empty `details`, though the admin API listed the hole.

**Cause.** `details` counted only the recording's holes, and not those of its files.

**Fix.** It counts the time in which either has one.

**Test.** `model.TestAnEgressTellsOfItsFilesHolesToo` failed before. The fix costs nothing.
