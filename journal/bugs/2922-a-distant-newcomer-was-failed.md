# 2922. A distant worker was failed as it started

**Found by** the acceptance runs across regions. In five of ten runs of `scenarios/bench/far-workers.yaml`, one or two of about 45 restarted workers were failed, and were back 20 to 45 ms later. They had no rooms yet, but were then avoided.

**Cause.** A node gave a new link 300 ms for its first heartbeat. A worker sends that only once its hello has been answered, and at its next beat: after 270 to 295 ms at this distance.
[Five other waits](../regions.md) had been made to follow the round trip. This one begins before any has been measured.

**Fix.** The silence of a worker that has sent no heartbeat counts from 450 ms after its link has opened, which is the longest round trip that any wait allows for.

**Cost.** An owner whose loops are stuck, and which dials a restarted store, is failed 450 ms later. One that does not dial is not affected.

**Test.** `health.TestADistantNewcomerHasTimeForItsFirstHeartbeat` failed before, and has a mutant.
