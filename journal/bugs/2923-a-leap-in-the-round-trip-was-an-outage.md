# 2923. A leap in the round trip refused changes

**Found by** the first tests across regions, which left it open. When the round trip leapt to 400 ms, a gateway that was far from every node refused changes for 90 ms.

**Cause.** The leader's heartbeat follows a commit, so it came 600 ms late. The gateway asks the nodes how they stand after 450 ms of silence, and their answers took another 400. The last word lapses after 750.

| Option | Verdict |
| --- | --- |
| Let a word last 900 ms | No. An outage must be refused within a second |
| Ask sooner | No. Heartbeats can be 333 ms apart, so a healthy fleet would ask all the time |
| **The leader sends its state when it has made no heartbeat for 250 ms** | Chosen. That takes the place of the heartbeat, so a stall adds no packet |

**Test.** The second case of `TestARoundTripThatLeapsMakesChangesSlowAndIsNoOutage` failed before, and has a mutant.
