# 1480. Fetched sound came after later sound

**Found by** a model that ran `TestAGatewayAndAWorkerFreezeBehindAProxy` 40 times on starved cores. In one run every listener got frame 370 after frame 378.

**Cause,** from reading. Both frames came from the successor, so this is no repeat across epochs. It holds live sound for a round trip and 50 ms while it fetches what was missed, and the processes stood still for longer than that.
The late frame then filled its own hole, under its own sequence number and timestamp.

**Nothing was changed.** `OnFrame` brings audio as it arrives, and a jitter buffer or a recorder puts such a frame in its place. To drop it would lose sound that they can use.
The test's check assumes a network that never reorders, so it can still fail on a starved machine.
