# 1671. A LiveKit client that had left stayed in the roster

**Found by** a model that tested the fix of bug 1621, in f2e41a45.

**Showed as** a leaver who was still listed after 50 s, in two runs of two. Before that fix she went in 20 s.

**Cause.** Her leave waited for her last packet, which kept getting `FULL`.

**Fix.** Commit a88fcf11 bounds that wait, and the finder's script then saw her go after 20 s. **Cost.** A leaver's packets that find no space in that time are lost.

**Test.** `TestALeaverDoesNotWaitForEverForSpaceInTheStore`.
