# 74. Somebody without signalling lost media after a second drain

**Found by** a model that tested the media path.

**Showed as** silence for good, from the first pause in speech 10 s after the second drain.

**Cause.** The middle worker only relays, and so no longer hears anybody. It took her for gone, and ended the first relay when that was next idle.

**Fix.** A worker that relays keeps its own predecessor's relay for as long as its successor keeps its.

Two of the report's leads lay beside it, and both were true. Datagrams of somebody who had left kept a relay, and so a drain, going: they no longer count. And an old owner whose successor had not started
stopped after 2 s of quiet, also in an outage, when nobody could take its place. Without the store it now waits 30 s, which outlasts any client's checks.

**Test.** `TestTheFirstRelayOutlastsAPauseAfterASecondDrain`, `TestSomebodyWhoHasLeftKeepsNoRelayGoing` and `TestAReplacedOwnerOutlastsAPauseInAnOutage` failed before.

**Cost.** The first worker may relay for nobody while the second still has somebody to relay for.
