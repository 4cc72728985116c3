# 1701. An upgrade gave wrong advice about a dead store node

**Found by** a model that tested the operator's tools, as a lead. We confirmed it by reading.

**Showed as** `upgrade finish` saying to "upgrade or stop" a store node that was already down. A member counts while it is stopped too. `status` said to upgrade a node that had been taken out, and needed only to be stopped.

**Cause.** Each command had one sentence for all kinds of server.

**Fix.** Both use one function, which offers a stop only where that helps. A node that does not answer is to be started with the new build, or replaced.

**Test.** `TestAnOperatorIsToldToStopOnlyWhatThenNoLongerCounts`.

**Cost.** None.
