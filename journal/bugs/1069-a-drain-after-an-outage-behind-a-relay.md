# 1069. A drain after an outage cut off a relayed client

**Found by** a model that tested the promises about media.

**Showed as** 6 to 7 s without media for somebody whose gateway was down, in a drain 3 s after a store outage.

**Cause.** After an outage a client may know of SSRCs that the log lacks, so a successor waited for her resume. It did so after a drain too, whose handoff state has those SSRCs, and it had already shut the old owner out at the relay.

**Fix.** It does not wait for a client whom the old owner was serving. The report proposed never to wait in a drain. But the old owner may itself have come by a crash, and still be waiting for her.

**Cost.** None.

**Test.** `TestAfterAnOutageOnlyAClientThatWasHandedOverNeedsNoResume`.
