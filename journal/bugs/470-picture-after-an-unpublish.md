# 470. A picture that was drawn after `unpublish` was sent

**Found by** a model that tested the clients. 024a566's SDK has it too.

**Showed as** a private picture in a viewer's tile, when an app ended a share and its sound together: 29 of 40 times in Firefox, and 5 of 60 in Chromium.

**Cause.** Stopping relied on `replaceTrack(null)` and on removing the sender. Both wait for a negotiation that is under way, here the first unpublish's. [348](348-firefox-picture-after-a-mute.md) had covered only mutes.

**Fix.** Stopping shuts the sender's valve in its own call, and every sender now has one.

**Test.** "sends no picture from after an unpublish, however long a negotiation takes" failed in both browsers. Its first form passed in Firefox without the fix, since no negotiation held the removal up.

**Cost.** Chromium's outgoing video too passes the SDK's worker thread. That was not timed.
