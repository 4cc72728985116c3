# 1352. One oversized packet stalled a LiveKit client's data

**Found by** a model that tried to break the fixes of moves and of LiveKit's clients.

**Showed as** reliable packets that waited for 10 s, and a failed RPC, after the SDK had refused one packet for its size.

**Cause.** The SDK spends a number on it, and the fix of [1206](1206-a-slow-resume-lost-packets.md) waited for that number. We had assumed that no client skips one.

**Fix.** A gap is given up at the client's next signalling message, unless it has just resumed.

**Test.** `TestAGapIsGivenUpOnceTheClientShowsThatItIsNotResuming` fails without it.

**Cost.** Its packets still wait until its next ping, for up to 2 s, and longer within 10 s of a resume.
