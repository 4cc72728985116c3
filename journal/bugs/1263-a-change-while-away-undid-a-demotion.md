# 1263. A change in the class undid a demotion in the breakout

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** a demoted moderator who was one again on her return, after the app had taken another grant from her in the class.

**Cause.** [1042](1042-stepping-out-escaped-decisions.md) let the class change the grants of somebody who is away, and the later of two rooms' changes then won whole.

**Fix.** That of [1223](1223-one-room-s-grants-replaced-another-s.md), which followed a few minutes later.

**Test.** The second half of `TestTwoRoomsDecisionsAreMergedGrantByGrant`.

**Cost.** None.
