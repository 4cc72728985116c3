# 113. A new era threw out a guest whose token had expired

**Found by** a model that tested the fix of [13](013-guests-reopen.md), which caused it.

**Showed as** `unauthenticated: the token expired` for a guest with a fixed token, whose connection had held throughout. The second version kept her place.

**Cause.** A guest's join is tied to its meeting, and a new era ends that. So she was told to join again, and that checks the token.

**Fix.** Her gateway *carries her over*: it repeats the join with no meeting and a mark. Her connection has held, so she was neither denied nor sent away. The mark lets the join past the log's horizon,
and lets it have the room made if the store lost that. It is refused once the meeting that went on into this era has ended. A guest who was disconnected needs a valid token, as participants do.

**Tests.** `TestOnlyAGuestWhoseConnectionHoldsKeepsHerPlaceInANewEra` replaces a test that expected the `REJOIN`, and fails without it, as does `TestAGuestWhoIsCarriedOverIsLateOnlyOnceThatMeetingHasEnded`.
On real processes she was thrown out, and now gets in, with one disk left and with none.

**Cost.** None measured. Making her join look new was simpler, but would have let a dead page replace her live one ([12](012-stale-join-replaces.md)).
