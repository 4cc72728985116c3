# 3120. After a store outage, one crash held every drain for 10 s

**Found by** the full audit at seed 3316230684. A worker that got SIGTERM in an outage was still running 20 s after the store had come back.

**Cause.** Two waits of 10 s came one after the other.

| From the store's return | What the worker waited for |
| --- | --- |
| 0.1 to 10.3 s | Another worker had been killed, and planned moves paused |
| 10.3 to 11.5 s | Its 30 rooms moved |
| From then on | By all signs its relay, which lasts 10 s for somebody who sends nothing. The audit's people often vanish, and several of its other drains took 11 s too |

The long pause is [meant for a lost zone](../one-cell.md), whose gateways' people are dialling others. It took the guard as the sign of that. But a long outage begins the guard too, so one crash was enough.
The store also warned that no other worker had the seats, which was false. A new leader moves nothing until the gateways have reported, gave that reason for it, and the pause kept it standing.

**Wrong guess.** That the worker was waiting to be replaced as a standby. That lasts 2 s at most.

**Fix.** The long pause needs many workers to have been quiet at once, and it lasts only while a gateway is silent or the leader is too new to know. A leader that awaits the gateways' reports gives no reason.
We left the relay's 10 s alone, since a listener sends only reports, and would lose her media. So a worker with no deadline can still take 21 s to stop when a zone is lost at that moment.

**Tests.** `placement.TestADrainWaitsUntilATakeoverIsOver` and `TestANewLeaderDoesNotSayThatADrainLacksSeats`.
