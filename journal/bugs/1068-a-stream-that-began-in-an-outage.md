# 1068. A stream that began in an outage stayed dead after a crash

**Found by** a model that tested the promises about media.

**Showed as** video that returned 13 s after the sound, when a worker died at the end of a long store outage.

**Cause.** A successor must guess how often an unlogged stream's sequence number has wrapped. It allowed for as many wraps as fit in the time since its own takeover, though the stream could be as old as the outage.

**Fix.** The time counts from the oldest of the member's slots in the log. Those are dated when the keys are logged, and again only by checkpoints.

**Cost.** A forged packet of an unknown SSRC costs up to ten guesses from the takeover on, as it did after 100 s before.

**Test.** `TestAStreamThatBeganInALongOutageIsFoundAtOnceAfterACrash` got no frame before.
