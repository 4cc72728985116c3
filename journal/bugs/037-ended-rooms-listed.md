# 37, second part. `GET /rooms` listed ended rooms after a failure

**Found by** a model that tested the admin API.

**Showed as** meetings that were over, back in the list after a change of store leader or of owner.

**Cause.** That a meeting had ended was known only to the leader which had heard it from the owner. The log did not say.

**Fix.** That of [53](053-ended-meetings-keep-seats.md): the end is one of the room's durable traits.

**Test.** `TestAnEndedMeetingHasNoSeatsAndIsNotListedByAnyLeader`.

**Cost.** See 53.
