# 1473. Packets that had arrived were counted as lost

**Found by** reading, after a model had seen loss in one summary on loopback. That summary was not kept, so we do not know that this was its cause.

**What we tried first.** Chromium and Firefox joined early and late, muted, published again, shared a tab, and went through a drain and a kill. No summary had a lost packet.

**Cause.** A packet whose stream had no track was not shown to that stream's statistics. When the SSRC carried a track again, all such packets made a gap, in the summary and in the sender's reports. That takes a client which goes on sending after its track has ended.

**Fix.** Such a packet moves the expected index on.

**Test.** `TestPacketsThatArriveBetweenTwoTracksOfAStreamAreNotLost`.

**Cost.** None. Loopback also loses packets in earnest, when a socket's buffer is full.
