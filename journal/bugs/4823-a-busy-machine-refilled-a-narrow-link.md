# 4823. On a busy machine, a worker whose link had been full was filled again

**Found by** CI on a loaded machine, twice. `e2e.TestAWorkerWhoseLinkWasFullIsNotFilledAgain` saw nine rooms behind a link that carried eight.

**Showed as,** in the leader's log, rooms that went to the narrow worker for `balance` 10 s after it had been emptied, and left it as `impaired` a second later, again and again.

**Causes.** We reproduced both in placement's model. The log fits the first, though it does not say why the other worker was avoided, or whether it was nearly full instead.

- A worker that was avoided for anything, such as stolen time, gave rooms to any other avoided worker, even one that was being kept empty. In the model that made 211 moves where 60 were needed. New rooms also took all reasons for equal.
- The size of a link was remembered as the worker's load, which is mostly CPU. If the machine was busy then and calmer later, far more calls fitted under that mark.

**Fix.** A worker that is kept empty, or is near its link's limit, takes rooms for balance only from one that is about to refuse joins. One with a tight link comes after other avoided workers for every room. The limit is remembered in bytes too.

**Tests.** `placement.TestAWorkerThatIsOnlyAvoidedDoesNotFillAnothersNarrowLink` and `TestALinksSizeIsRememberedThoughItsCallsHaveBecomeCheaper`. The test of real processes is unchanged.

**Left.** If the other worker's load reaches 0.8, the narrow one is still used before anybody is refused.
