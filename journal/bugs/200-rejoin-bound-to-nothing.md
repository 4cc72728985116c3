# 200. A rejoin reopened a meeting, walked into the next, or threw out the person's phone

**Found by** a model that recorded clients' requests. It needs no server fault.

**Showed as** a laptop that was told `REJOIN`, lost its network or waited for a token, and then joined by itself with a live microphone: in a meeting that had ended meanwhile, in the next one, or in place of its owner's phone. 3 runs of 3 each.

**Cause.** The owner checked the stay when it said `REJOIN`. The join that followed was a stranger's.

**Fix.** That join names the stay that it continues, by meeting and id (`room/rejoins.go`). It is refused if the meeting is over, if the identity has a later stay that does not continue the same one, or after a removal, whatever its token.
It has a room made only if a [new era](201-new-era-invites-everybody.md) may have lost that. Ids order stays, so no clock is needed, and no secret, since the field can only keep its sender out.

**Tests.** `TestOnlyASessionThatNothingHasEndedIsContinued`, `TestARejoinMakesOnlyARoomThatANewEraHasJustLost` and `TestARejoinNamesTheLastSessionUntilThereIsAnother` fail without it.

**Cost.** A few bytes for each of the last 1,024 departures.

**Released clients** name no stay, so the owner logs that it has told one to join again. Its next join clears that. If the meeting ends first, or a newer client takes the identity, one join is refused:
the identity's next from such a client, with a token that was issued before. `TestAReleasedClientsRejoinStaysInItsMeeting` failed before.
The log then stays for a day. Somebody whose page closed between the `REJOIN` and its join, and who comes to the next meeting with that old token, is refused once.

**No fix** if the client fetches its token only after the end. That join is byte for byte one that the app has sent to the next meeting, and refusing it would turn away the app's own word.
`TestAReleasedClientThatFetchesItsTokenAfterTheEndStaysOut` is marked as expected to fail. Nor is anything logged when a gateway answers for a log that is lost.
Marked tests also show a token fetched after a removal, a room that an era lost, and a phone with such a client. Nor can an owner tell a rejoin from a newcomer's join once a released gateway has dropped
its last stay (`TestAFreshTokenPassesNothingBehindAReleasedGateway`, marked too).
