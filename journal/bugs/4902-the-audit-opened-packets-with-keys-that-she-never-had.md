# 4902. The audit blamed packets for a handshake that had not ended

**Found by** the audit itself, on overloaded cores, with the seeds 3423056270 and 3316230684. Its check `media` said "no key of its own opens" of 22 and 101 packets.

**Cause.** Keys commit before a handshake ends, so a worker can send with them before the client has them. In both runs a crowd joined as workers were killed, and some left again before their handshakes had ended. The audit learns keys only from the client.

**Fix.** Packets that no key opens are counted, and not blamed, if they follow her last flight of a handshake that she never finishes. That loosens the check.
Our first rule also excused them if the handshake did finish, and for good after a last flight that was repeated late. Another model found both by reading.

**Test.** The record of the second run was judged again: all 101 packets lie in that window, and `media` holds. That of the first was not kept.
