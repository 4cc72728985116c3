# 140. A new era gave away seats, places and ids

**Found by** a model that tested several shards with roles and disk faults. Only the names of its finds were kept, so they were found again by reading, and shown in the room's rules.

**Showed as** `LIMIT` for somebody who had been in a meeting with `max_participants`, if a newcomer or a moderator joined first. A guest of a locked room got `FORBIDDEN`.
An id from the lost history went to somebody else, and a mute that its subject had yet to read was undone.

**Cause.** A new era puts everybody out, and kept only who had been in the meeting.

**Fix.** From room version 3 the state keeps each one's seat or place for 30 s with a store, and the sources that others had muted. Ids go on a million higher. A guest who had been admitted waits again,
since nobody could deny her while she is in no list.

**Tests.** `TestANewEraKeepsSeatsForAWhile`, `TestAGuestOfALockedRoomWaitsAgainInANewEra`, `TestANewEraGivesOutNoIDThatItMayHaveLost` and `TestAMuteHoldsInANewEra` fail without it.

**Cost.** A seat of somebody who does not come back is empty for 30 s. Ids are longer after a new era.

**No fix.** If the store has lost the whole log, nothing knows which ids were given out, and they begin again at 1, as in any new log. `Client.In`, the SDK's roster objects and `?life=` bind an id to its meeting.
