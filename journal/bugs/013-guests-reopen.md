# 13. Guests reopened a meeting that had ended

**Found by** a model that tested the room's rules.

**Showed as** `room.started` right after `room.ended`, with two guests inside who had never been admitted. It took a lock just before the end, or a guest who was offline at that moment.

**Cause.** A guest has only her join to repeat, and that named no meeting. A change of policy also took joins out of the list that the end hangs up.

**Fix.** [A join that has waited is for that meeting alone.](../late-joins.md) The owner, the gateway and the client each keep the epoch, so no list has to be complete. A released client on a new connection
is known by her secret, which the log now has, and keeps for 10 minutes past the end.

**Tests.** `TestGuestsReopenNoMeeting` and `TestAGuestOrAnOldJoinStartsNoMeeting` fail without it. The probes `api/guests-reopen` and `api/guests-reopen-offline` were wrong and are right.

**Cost.** One small entry when a guest reloads, and a log that stays longer. In a new era a guest joined afresh, which was bug [113](113-guest-in-a-new-era.md).

**Later.** A released client's guest who was offline for over 10 minutes still looked like a newcomer. The log now stays until her token expires, after which she is refused anyway, or for a day
(`TestAnEndedMeetingRemembersAReleasedClientsGuestWhileHerTokenLasts`). Beyond that no fix is possible: her join is then byte for byte that of a newcomer whose first attempt was lost, and only a log that is kept for ever could tell them apart.

A released client whose join committed and went unanswered had the same fate, and we first called that hopeless too. But the log can see who may be such a one: a stay that ends with no keys and no request.
Its secret is now kept, with the log, while its token lasts and for a day at most (`room/stragglers.go`). After the meeting's end, or a later join of its identity, the repeat gets `GONE`, where `REJOIN` would bring it in afresh.
`TestAReleasedClientsUnansweredJoinStaysInItsMeeting` failed before. A join that never reached an owner was in no meeting, and is a newcomer's however late it comes.

The seeded simulation of eras found that a new era dropped the guests' secrets, so such a guest could wait in the meeting after the one that continued hers. They are now kept in the same list
(`TestAReleasedClientsGuestWhoSleptThroughAnEraWaitsForNoOtherMeeting` failed before).
