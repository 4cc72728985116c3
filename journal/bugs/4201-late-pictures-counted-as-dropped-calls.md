# 4201. A late picture at a run's end counted as a dropped call

**Found by** a model that starved the simulator's clients until the run ended. All 150 people were counted as `call_dropped`, though no session had ended. So nobody could tell what the 33 of a fleet's run had been.

**Cause.** One kind of violation stood for two things: a session that ended, and somebody who lacked media when the run stopped.

**Fix.** The second is now `never_recovered`. It fails a run as before, and each test that demanded no dropped call demands none of these either.

**Test.** The plots "video never gets its keyframe" and "a tile is paused for good" in `check.TestPlantedBugs`.

**Cost.** A script that reads `call_dropped` from a report must add the new count to get the old figure.
