# 4920. A client with no media backs off past the gateways' return

**Found by** a model that went through the audit's excuses ([bug 4203](4203-tests-that-were-eased.md)).

**Showed as** an allowance. If every gateway was dead at a crash, the audit gave people who need signalling 4 s from the gateways' return, and the promise is 2 s.

**Cause.** After failed dials a client waits up to 2 s for the next, whether or not it has media. Of 300 Go clients in virtual time, the last reached a gateway 1.9 s after its return, with an ICE restart and a keyframe still to come.

**Fix.** While its worker is silent too, each client's back-off after failed dials stops doubling at 1 s. A refusal still gets up to 2 s, so a gateway that is back and busy can slow its callers.

**Cost.** Such clients dial dead gateways twice as often, and all come within one second of the return where they took two. That was not measured on a large fleet.

**The audit** now counts the 2 s from the first gateway's return. CI holds the audit only to safety, so this shows in a full audit's play `lose-gateways`.

**Tests.** `client.TestAClientWithNoMediaReachesAGatewaySoonAfterItsReturn`, and "a page that has lost its worker too" in `sdk/js/src/session.test.ts`.
