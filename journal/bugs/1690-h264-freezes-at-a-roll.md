# 1690. H.264 still freezes when a roll's first packet is lost

**Found by** a model that tested the fix of [bug 1762](1762-a-rolls-first-packet-leaves-no-hole.md). It is open.

**Shows as** a freeze of 1.1 s in Chromium, in four runs of four, when the keyframe after a roll loses its first packet. Before that fix it was 1.2 s.

**Cause.** It is not traced, and no fix was tried. It has no test, since it takes a real browser and the loss of one chosen packet.
