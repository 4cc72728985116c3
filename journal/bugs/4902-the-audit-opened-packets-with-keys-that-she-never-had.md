# 4902. The audit blamed packets for a handshake that had not ended

**Found by** the audit itself, on overloaded cores, with the seeds 3423056270 and 3316230684. Its check `media` said "no key of its own opens" of 22 and 101 packets.

**Cause.** Keys commit before a handshake ends, so a worker can send with them before the client has them. In both runs a crowd joined as workers were killed, and some left again before their handshakes had ended. The audit learns keys only from the client.

**Fix.** Packets that come between her last flight and her keys, and that no key opens, are counted and not blamed. That loosens the check. A packet for somebody else would still be blamed at any other time.

**Test.** The record of the second run was judged again: all 101 packets lie in that window, and `media` holds. That of the first was not kept.
