# 2921. A worker that died with its observers and the leader was given rooms

**Found by** the acceptance runs across regions. At 12 ms, `regions.yaml` had gaps of 1.2 to 1.7 s in every run, against a target of 1 s.

**Cause.** A follower is sent a worker's heartbeat only every 1.1 s, and relies on two observers or the leader to tell it sooner. Here the leader and two of the three observers had stopped with the worker.
The new leader took it for alive until that rare heartbeat was due. It gave it three more rooms meanwhile, and failed it after 1.24 s. Zones hide this, since observers are chosen in other zones.

**Wrong guess.** We had put the slow rooms down to standbys that were lost with their owners. That costs only an ICE restart, unless her gateway has gone too.

**Fix.** A node asks a worker for a heartbeat, and counts its silence from then, as soon as one observer has missed it for 50 ms. A new leader asks every worker, for the case that no observer is left.
That is one small message for each worker in a term.

**Result.** The worst gap of that scenario fell from 1,400 ms to 533 and 532 in two runs. A third had 1,503, though its claims came in time. Those had [hurried elections](../leader-and-worker.md) too, which gain nothing here at 12 ms, since the guard waits 300 ms anyway.

**Test.** `health.TestAWorkerThatDiesWithItsObserversIsLostInTime`, with a mutant for each rule.
