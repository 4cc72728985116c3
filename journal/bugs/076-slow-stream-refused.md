# 76. After a crash a slow stream was refused, and never asked for new keys

**Found by** a model that tested the media path.

**Showed as** 0 of 15 frames from a bot that sent one a second, with timestamps that had fallen behind in a pause.

**Cause.** Two refusals over 500 ms apart began a new run, so no run lasted the 500 ms that it takes to ask for a new transport.

**Fix.** A run ends only when a packet is accepted. The exception is what was refused in the first 500 ms, which may only have been on its way to the old owner.

**Test.** `TestASlowStreamThatLooksLikeAReplayAsksForNewKeys` failed before, with frames 1 s and 20 s apart.

**Cost.** Somebody who replays two packets, however far apart, gains one handshake. Before it took a steady half second of them.
