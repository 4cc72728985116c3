# 4920. A client with no media backs off past the gateways' return

**Found by** a model that went through the audit's excuses (bug 4203).

**Showed as** an allowance. If every gateway was dead at a crash, the audit gave people who need signalling 4 s from the gateways' return, and the promise is 2 s.

**Cause.** After failed dials a client waits up to 2 s for the next, whether or not it has media. Of 300 Go clients in virtual time, the last reached a gateway 1.9 s after its return, with an ICE restart and a keyframe still to come.

**The audit** now counts the 2 s from the first gateway's return. CI holds the audit only to safety, so this shows in a full audit's play `lose-gateways`.

**Test.** `client.TestAClientWithNoMediaReachesAGatewaySoonAfterItsReturn`.
