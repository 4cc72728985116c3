# 1086. A healthy worker stalled when it became a heavy room's standby

**Found by** a model that tested load and limits.

**Showed as.** A worker with two cores loaded a room of 1,500 people with 500 attributes each. Its own calls had gaps of up to 300 ms, or it was failed as silent. We saw that in 2 rounds of 5.

**Cause.** The load started a goroutine for each 32 KiB of the log. Forwarding and heartbeats waited in Go's run queues behind some hundreds of them.

**Fix.** A standby decodes on its loader's own goroutine, since nobody waits for it. Any other load uses one goroutine fewer than the worker has cores.

**Test.** `TestLoadingAHeavyRoomLeavesACoreToTheCalls` counted 200 goroutines before.

**Cost.** A takeover with no standby decodes on one core less, which halves that speed on a worker with two.
