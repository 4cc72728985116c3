# 155. Servers were ready before the store had judged them

**Found by** a model that tested the fixes of [56](056-rollout-out-of-reach.md), [66](066-blind-gateway.md) and [89](089-ready-when-drained.md).

| Showed as | Cause | Fix |
| --- | --- | --- |
| A rollout replaced every gateway with one that could dial no worker | Each was ready for the 2 s that the store needs to find it blind. Once all are, none is blamed | If there are workers, a gateway must have reached one |
| A cordoned worker was ready just after each restart | Its standing comes with the leader's next heartbeat | It waits for that, unless the leader is of an older build |
| Beside a blind gateway, adding a worker made all others unready | The gateway had yet to lose the new one, and so counted as sound | One that is blind stays so for a worker's first 3 s |
| A sound gateway was unready beside a blind one of the same name | The store knew gateways by name | A gateway adds a random suffix when it greets the store |

**Test.** `TestAGatewayIsNotReadyBeforeItHasHeardAWorker`, `TestACordonedWorkerIsNeverReadyAfterARestart`, `TestANewWorkerDoesNotClearABlindGateway`. The last row has `TestTheStoreCanTellTwoGatewaysOfOneNameApart`.

**Cost.** A worker is ready up to 300 ms later.
