# 4824. A few clients with poor links were taken for a jam

**Found by** a model that tested the first fix of [bug 4760](4760-a-cell-whose-network-is-full-collapses.md), on real processes. Both faults came with that fix, and no release had them.

| Showed as | Cause |
| --- | --- |
| Fifteen people lost 15% on their own links, in a fleet of three with a load of 0.02. Of 40 newcomers to other rooms, 26 and 32 were not in after 20 s | Two workers with a few sufferers made a jam, and a jam slowed the joins of every worker |
| A worker whose link lost 30% was never emptied, and refused joins, since three of ten people on another had poor links | We had lowered the share of clients who must suffer from a half to a quarter |

**Fix.** That share is a half again. Refusals, slower verdicts and held rescues need a jam among workers with a load of 0.2 or more, and only such workers' joins are slowed.

**Tests.** `placement.TestAFewPoorClientsKeepNobodyOutOfAnIdleFleet` and `TestAnIdleWorkerTakesJoinsFreelyAfterAJam`, and the case "a third" of `plane.TestAWorkerSaysEarlyThatItsClientsSufferAndLateThatItIsChoked`. We also played the finder's two cases again.

**Cost.** A network that is full while its workers are under a load of 0.2 refuses no join, unless they have `--bandwidth`. If a third of all clients are behind one full network, a worker that happens to have many of them can be emptied in vain, as before.

**Our mistake.** We had weighed a refusal only against a jam of the fleet's own making, and played no case in which a few clients are merely poor.
