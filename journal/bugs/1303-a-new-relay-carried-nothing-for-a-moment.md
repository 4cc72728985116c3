# 1303: A relay's crash cost a viewer a handshake (open)

**Found by** one full test run, in `TestClientsThatSendNoChecksFollowARelayThroughEveryCrash`. The test then passed 24 runs of 24, and is unchanged.

**Seen.** A relay was killed just after the other one on its port had restarted. The worker found both clients again about 650 ms after that restart. The viewer missed 40 frames, and asked for a new transport.

**Cause.** It is not known, and no fix was tried. We suspected that a new relay which hears of a successor from its peer then ignores the owner's own announcement, but by reading it does not.
It may be the known issue "A player goes dark when its relay crashes", or a result of the relay's new handling of its own pauses (bug 1049).
