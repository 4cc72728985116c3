# 1690. H.264 froze when a stream's first packet was lost

**Found by** a model that tested the fix of [bug 1762](1762-a-rolls-first-packet-leaves-no-hole.md).

**Showed as** a freeze of 1.1 s in Chromium, though it asked for the lost packet and got it.

**Cause.** That packet has the parameter sets. As we read libwebrtc, it drops the start of a slice whose parameter sets it has never had, and has by then counted that packet as received. It asks for a keyframe instead, and the worker takes that request to have crossed the one that it has just sent.

**Fix.** When parameter sets are sent again, so are the packets that begin the slices of their keyframe.

**Measured** in Chromium with a 720p camera, from a viewer's first packet to her first picture, with the keyframe's first packet dropped: 212, 635, 1,064 and 1,064 ms before, and 54 to 162 ms in eight trials after. That was an unused slot, and not a roll.

**Wrong guess.** A first trial with a plain green picture passed without the fix. We take it that its whole keyframe fitted in one packet.

**Test.** `TestSlicesAreSentAgainBehindTheirLostParameterSets` failed before.
