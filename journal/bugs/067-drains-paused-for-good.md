# 67. A short loss of UDP paused all drains for good

**Found by** a model that tested the operator's tools. The journal had it as a known weakness.

**Showed as** a rollout that never went on, after six seconds of lost UDP or two people who block it.

**Cause.** Drains pause while a worker is unreached, so that a bad build cannot take every call. Only a client can clear that mark, and such a worker got no more clients.

**Fix.** A waiting drain lends it one small room for 3 s, after 20 s and then ever more rarely, up to 10 minutes. The old owner relays meanwhile. If the people reach it, drains go on.

**Test.** `TestAHaltedDrainTriesTheUnreachedWorkerAgain`.

**Cost.** If the worker is really out of reach, the lent room comes back as after a crash, so its people have a gap at each trial.
