# 1474. A recorder that could not store lost what it held

**Found by** the model that built recording.

**Showed as** a hole of up to 10 minutes, when a recorder was killed or restarted while its bucket was down.

**Cause.** The backlog was only in memory.

**Fix.** Each commit is now a numbered batch. Once a round has taken a second, the waiting batches are copied to a spool on the recorder's own disk. The next recorder to start there stores those that follow the part's manifest.
A lock on each part's folder keeps it from a living recorder's batches. A round now ends after 8 MiB, so a finisher that [waits for a backlog](1205-living-recorder-dropped-its-backlog.md) sees it shrink.

We first meant to replay every spooled batch. But a bucket's pieces must tile exactly, and a batch that was stored within a larger piece would have overlapped it. Hence the numbers.

**Test.** `TestWhatARecorderCouldNotStoreOutlastsIt`, and on real processes `TestARecorderThatIsKilledWhileTheBucketIsDownLosesNothingThatItHeld`.

**Cost.** Meetings lie on the recorder's disk during an outage, readable by its user alone. Nothing is written there otherwise. What was only on a lost machine, or could not be spooled for lack of space, is still a hole.
