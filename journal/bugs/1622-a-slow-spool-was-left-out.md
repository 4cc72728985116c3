# 1622. A recording was finished without a spool that was slow to store

**Found by** a model that tested the clients and connectors.

**Showed as** 30 of 34 s missing, with a link of 16 Mbit/s to a bucket that had just returned.

**Cause.** A finisher waited only while some manifest changed every 3 s, and a round of 8 MiB took longer.

**Fix.** Whoever stores a round changes a small file twice a second meanwhile, and the finisher watches that too.

**Tests.** `TestAFinisherWaitsForASpoolThatIsSlowToStore`. The finder's script now passes.

**Cost.** Two more requests a second during a slow round.

**Not chosen.** A finisher could wait for its own process's spool. That would not help another recorder, and one part that can never be stored would hold up every recording.
