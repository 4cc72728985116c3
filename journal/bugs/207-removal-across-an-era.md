# 207. A removal that a new era overtook got 404, and the person stayed

**Found by** a model that recorded clients' requests, by reading.

**Showed as** `not_found` for the repeat of a removal that had got 504 before an era, in the simulation. Its subject had joined the meeting that continued hers.

**Cause.** A gateway binds a call to the meeting that it first found, and an era ends that.

**Fix.** The gateway says that it chose the meeting itself. The call then holds for any that continues it, unless it names a track by id. One with `?life=` stays in that meeting.

**Test.** `TestARemovalThatANewEraOvertookFollowsTheMeeting` fails without it.

**Cost.** None.
