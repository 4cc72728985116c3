# 4842. A jammed worker changed its tiles' SSRCs, and could not log that

**Found by** a model that filled workers' links, in two runs of the simulator. Workers were failed while they still ran.

**Showed as** "slot 3 had SSRC 1048584, index 29959 in epoch 3, but epoch 2 reached SSRC 1052672, index 1005", 25 and 38 times. That breaks P5. No index was used twice, and the client drops such packets.

**Cause,** as we read it from the SSRCs, of which only the tiles' had changed. A worker with a jammed link takes that for an outage of the store. When it then took a room over, it moved every VP8 tile to a new SSRC, [for the sake of the TL0PICIDX](1092-pictures-that-went-back.md).
The jam kept that out of the log. Its successor had seen no outage, so it went on under the logged SSRCs without waiting for the clients' word.

**Fix.** A takeover no longer changes an SSRC for that reason. The tile goes without the index instead, as bug 1092 describes. That also removes the 600 ms for which a tile waited for its confirmation, and the two rules that bugs 2100 and 2815 had added.

**Left.** A slot still changes its SSRC if its block runs out while its owner alone cannot commit. That takes 26 s or more of HD video, and such an owner is replaced after 3 s.

**Test.** `TestAfterACrashInAnOutageNoViewerTakesANewFrameForAnOldOne` requires the viewer to keep her SSRCs.
