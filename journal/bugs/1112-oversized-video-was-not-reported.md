# 1112. Oversized video was dropped with no report

**Found by** a model that tested WHIP.

**Showed as** no picture and no `lantern.problem`, from an encoder whose packets all had 1,460 bytes or more.

**Cause.** Only the worker reports the flaw, and such packets did not fit the tunnel to it.

**Fix.** A relay passes on the first 12 bytes of any packet that is too large, by UDP, TCP or TURN. The worker reports the flaw if those name one of the publisher's streams. The last release takes such a stub for a forgery, and drops it.

**Cost.** A stub cannot be authenticated. Somebody who sees the stream and forges its address can cause a false report, and nothing else.

**Tests.** `TestAnOwnerHearsOfPacketsThatAreTooLargeForTheTunnel` and `TestAPacketThatARelayHasCutShortIsReported` failed before.
