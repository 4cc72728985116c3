# 1625. A stopping recorder handed over only once it had stored everything

**Found by** a model that tested the clients and connectors.

**Showed as** a hole of 28 s after a SIGTERM while the bucket was down. A SIGKILL cost 5 s.

**Cause.** The recorder stopped capturing at once, but kept the recording while it tried to store.

**Fix.** It gives the recording up as its capture ends. A later holder already waits for earlier parts before it finishes.

**Tests.** `TestAStoppingRecorderHandsOverWithoutWaitingForTheBucket`. The finder's script now has a hole of 0.4 s.

**Cost.** None.
