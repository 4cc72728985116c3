# 1000: An idle cluster answered FULL after its store restarted

**Found by** CI, where `TestARoomThatWasMadeAheadOfTimeKeepsItsSettings` failed, and by a model that tested load and limits.

**Seen.** For up to 150 ms after a restart of a shard with no logs, joins got `FULL`, while `lantern status` said that a worker was ready.

**Cause.** There were three. The leader gave the same answer for "every worker is busy" and "I hear no worker". The status counted a worker from its hello, while placement also needs its first heartbeat.
And a restarted node waited for the other servers to dial it only if it had rooms.

**Fix.** One condition, `worker.heard`, now decides both whether a worker can get a room and whether it shows as `ready`. Otherwise it shows as `unheard`.
The leader's refusal says when it has no such worker, and the gateway then answers `UNAVAILABLE`. A node always waits 300 ms from its start before it leads, which deleted a special case.

**Tests.** `TestAWorkerIsUnheardUntilItCanBeGivenARoom`, and the test above, which then passed 200 runs of 200 unchanged, with the race detector on busy cores. `TestAJoinOfANewRoomIsToldThatNoWorkerRuns` expected the wrong code, and now expects `UNAVAILABLE`.

**Cost.** An empty shard leads up to 300 ms later after a restart. The API has a fourth state for workers.

**Not chosen.** The leader could hold a join until a worker is heard. That needs a queue with a limit and a timeout, and clients already try again.
