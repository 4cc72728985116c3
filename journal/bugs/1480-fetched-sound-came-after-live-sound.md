# 1480. Fetched sound came after later sound

**Found by** a model that ran `TestAGatewayAndAWorkerFreezeBehindAProxy` 40 times on starved cores. In one run every listener got frame 370 after frame 378.

**Cause,** from reading. Both frames came from the successor, so this is no repeat across epochs. It holds live sound for a round trip and 50 ms while it fetches what was missed, and the processes stood still for longer than that.
The late frame then filled its own hole, under its own sequence number and timestamp.

Three more tests failed in the same way when CPU was stolen.

**The check was wrong.** `OnFrame` is documented to bring audio as it arrives, and a jitter buffer or a recorder puts such a frame in its place. To drop it would lose sound that they can use.
A successor cannot wait without limit for what it has fetched, so it cannot promise the order either.

**Fix.** The check in `internal/e2e` now puts a late audio frame where a jitter buffer would, and holds it to the old rules against both of its neighbours.
It does so only among the first 50 frames of an epoch on that slot, which is the most that is fetched, and never across epochs. A frame that comes twice, or under a timestamp outside its hole, still fails.

**Test.** `TestPlaybackTakesLateSoundOnlyInItsOwnHole` shows what the check refuses.
