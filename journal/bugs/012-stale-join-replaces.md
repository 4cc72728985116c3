# 12. An abandoned join replaced a live call

**Found by** a model that recorded a cluster under faults, and for guests by one that followed up its leads.

**Showed as** `gone: replaced` some seconds after a reload, with the abandoned page in the roster.

**Cause.** The last join to reach the owner won. TCP delivers what was given up, and after a handoff gateways repeat guests' joins in any order.

**Fix.** [Each join has the time at which it was first asked for,](../late-joins.md) and replaces only an earlier one. A guest's joins are decided from the newest.

**Tests.** `TestAnEarlierJoinReplacesNoLaterOne`, `TestAGuestsLastPageGetsIn`, `TestNoDelayMakesAJoinLookYounger`, and one in each client for the age. All fail without the fix.
The probes `record/stale-join`, with either fault, and `leads/dead-guest` were wrong and are right.

**Cost.** Ten bytes for each participant in the log.

**A wrong turn.** A guest's fifth connection closes her oldest, and that was briefly ordered by age too. But a retry's age includes a part of its dial, so her live connection could seem the oldest.

Two older mutants of repeated joins were then stopped by the age, and no longer broke their promise. Each now leaves the age out too.
