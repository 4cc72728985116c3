# 4610. A takeover went to a second standby that released programs have no pair with

**Found by** a model that tested an upgrade. A gateway froze, a worker died, and 3 s later another. People with the last release's clients or workers were dark for 4.5 to 5.5 s, and for under 0.2 s with its servers.

**Cause.** The placer preferred a room's second standby for as long as a gateway had been silent since before the first was named. But the clients had learnt of the first in their media, and the last release knows no second.

**Fix.** A takeover prefers the second only for the second that clients need to check a new first. The longer doubt still keeps the second from being replaced.

**Cost.** Within that second, people with released clients or workers may need a gateway. The placer does not know the versions of a room's clients. `placement.TestACrashSoonAfterANewFirstStandbyLeadsToOneThatReleasedClientsKnow` is marked for that.

**Test.** `placement.TestATakeoverGoesToANewFirstStandbyThoughAGatewayIsSilent`.
