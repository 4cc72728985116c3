# 1262. A viewer who was shown during a reload was locked out

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** "the room is locked" for a viewer whom the app had just brought on stage.

**Cause.** Since [1040](1040-a-hidden-stay-passed-the-door.md) her record was an outsider's. The change made her visible, and without her pass nothing admitted her.

**Fix.** Having been shown counts as an admission.

**Test.** `TestAViewerWhoIsShownWhileSheReloadsPassesTheLock` fails without it.

**Cost.** None.
