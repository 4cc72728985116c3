# 4800. A nomination overtook the media on Firefox's old pair

**Found by** "standbys are replaced without the loss of a packet" in `sdk/js/test/standby.test.ts`, once, in a full run of CI. A loop of that test's fault on a busy machine lost a packet or two in 2 rounds of 100.

**Cause.** Firefox needs an ICE restart to check a new standby. It takes a new socket for that, and closes the old one when the owner nominates the new pair.
The owner sent on the old pair up to the moment of its nomination. The two are different flows, so the nomination can arrive first, or be read first. In one of those rounds a trace at the link showed sound and video on the old pair 1 ms ahead of it.
With the old pair 15 ms slower than the new, nearly every restart lost packets. We first suspected the second standby, which only makes restarts more frequent.

**Fix.** If the old pair has brought media within half a second, the owner moves its own media to the new pair at the answer to its check, and nominates 100 ms later. Browsers play what comes on any checked pair. Released clients gain as well.

**Tests.** `ice.TestMediaLeavesAWorkingPairBeforeARestartIsNominated`, and "nor is one lost that the owner's nomination would overtake", whose link holds the old socket's packets for 30 ms. The loop with 15 ms then lost nothing in 20 rounds.

**Cost.** A browser that restarts within half a second of losing its path may be heard up to 100 ms later. Takeovers are not touched.

**Left.** An old path that is over 100 ms slower than the new one still loses its last packets. So may a Firefox before 152 that receives only sound and sends nothing, since it reports too seldom for its pair to count as working.
