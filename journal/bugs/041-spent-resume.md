# 41. One participant killed worker after worker with resumes

**Found by** a model that put the system under stress.

**Showed as** `fatal: a room's owner has made no progress for 20s`. Somebody filled the log with changes of 2,048 attributes, was removed, and sent
300 resumes with the secret of an earlier stay. That needs no token, and the same resumes killed the next worker.

**Cause.** To find her departure, `finishFeed` decoded every public record from her position on: 0.1 s here. The owner served 256
sessions in one turn, and the watchdog timed the turn.

**Fix.** The journal notes whose stay a record begins or ends when it first decodes it, so the search decodes nothing again. Serving
sessions ends by the clock, like every stage of a turn ([42](042-owner-backlog.md)), and at most 65,536 wait. The gateway also
rations the connections of one secret ([45](045-one-token-takes-a-gateway.md)).

**Test.** `TestAResumeWithASpentSecretDecodesNothingOfTheLog` counts allocations: 5,000 before. `TestSessionsThatAreSlowToServeTakeManyTurns`
saw a turn of 402 ms. In the probe `stress/spent-resume` two workers of two died, and now all 300 are answered in 1 s. We ran it before the gateway's
limits were in, since those keep the probe from filling the log as fast.

**Cost.** A few bytes for each record that an owner holds.
