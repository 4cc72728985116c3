# 21. Somebody removed after timing out was invited back

**Found by** three models, which tested the admin API, the Go client and the SDK.

**Showed as** a laptop that woke, fetched a token and was back with a live microphone, after its owner's removal had been acknowledged.

**Cause.** A resume got `REJOIN` if its secret was that of a former who had timed out. A removal marked the same record, and nothing looked at the mark. A fresh token lifts a bar, so the server itself prompted for the way in.

**Fix.** `TimedOut` is false for one who was removed since, so she gets `GONE`. Her feed's last event is sent with the reason `REMOVED`, though the log has `TIMED_OUT` there:
an app may well join again after a time-out, and released clients take the reason only from that event. Replay is unchanged, so this holds in every room version.

**Test.** `TestSomebodyRemovedAfterTimingOutIsNotInvitedBack`. `api/removed-returns`, `client/barred` and `sdk/removed-while-away` were wrong, and are right.

**Cost.** For that one event her feed differs from everybody else's. If the history is gone she gets `GONE` with no reason.
