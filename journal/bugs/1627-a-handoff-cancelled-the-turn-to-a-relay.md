# 1627. A handoff cancelled a browser's turn to a relay

**Found by** a model that tested the fix of [bug 1423](1423-only-the-uplink-blocked.md).

**Showed as** 13.5 to 15.2 s in which nobody heard a Chromium whose uplink was blocked, if its worker was killed or drained 2 s after that began. Without the handoff it was 5.7 s.

**Cause.** The SDK relied on the room's word that she was away. A new owner has never heard her, and so takes 8 s to miss her.
By then the browser had called the connection `disconnected`, and the SDK replaced it with another direct one, which had to fail too.

**Fix.** If a connection stays `disconnected` for 600 ms while media keeps coming, and signalling is served, the SDK turns to a relay.

**What failed.** We first carried the room's word across the handoff, and judged by the answers to checks. The finder's script still took 13 s, probably because no such word had come by the time of the kill.

**Test.** "one whose room is drained just then goes there with its next connection", in `relay.test.ts`.

**Left.** Chromium takes about 7 s to give that state. A talker who receives nothing but reports is not helped.
