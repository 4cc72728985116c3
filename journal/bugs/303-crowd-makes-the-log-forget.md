# 303. After 1,024 departures a room forgot who may come back, and who may not

**Found by** a model that recorded clients' requests.

**Showed as** 476 of 1,500 people ended with `GONE` after 40 s offline. And a removed sleeper came back by herself with a live microphone, while a guest with an expired token lost her place.

**Cause.** Beyond the last 1,024 the log kept only that somebody had attended. A time-out was lost with that, and so was a removal, and an unknown secret in a continued meeting counted as one that the era had lost.

**Fix.** The bygones keep whole records of the last 10,000 who may be invited, and of as many who were removed. Of anybody else no stay can be continued. A new era notes the last id that the log had,
so only a higher one can have been lost. A guest whom the log knows is not told that her join is too old.

**Tests.** `TestACrowdMakesTheLogForgetNoSleeper` and `TestAGuestWithAnExpiredTokenOutwaitsACrowd` failed before.

The fix ended two kinds of call at an era, as a model that tested it found. The log kept no record of somebody who had joined under the first version, and a second era before any owner had run noted an id that the first had skipped to.
`TestANewEraInvitesSomebodyWhoJoinedUnderTheFirstVersion` and `TestTwoErasBeforeAnyOwnerRunsInviteThoseWhoseJoinsWereLost` failed before their cures.
A model that recorded requests across restores found a third: until a late era begins, the restored log gives the lost ids out again. So an id proves nothing about somebody who has read past a break
(`TestALateEraInvitesSomebodyWhoseIDWasGivenOutAgain`, and the finder's script is right). If her stay was ended before that break and the log has forgotten her, she is now invited.

**Cost.** About 100 bytes of snapshot for each such person. Somebody who left over 1,024 departures before a copy of the store, and came back in what an era lost, gets `GONE`.

## A meeting that was lost whole

If a newcomer began another meeting under its name before the era, its people got `GONE`: the log looked as if theirs had ended. A soak of twelve blackouts had ended 14 calls, six of them so.
The other eight cannot be traced, since that record is gone. The soak was run again with every `GONE` at an owner's resume logged, once on that build and twice after the third cure.
Of 103, one was wrong, on that build: an id that was given out again. The others followed an end, a departure or a removal in the surviving log. A fourth run, without the logging, had none wrong either.
So the soak rarely meets these cases, and a script that does showed three on real processes: a higher life than hers, and her own life in the last meeting's log or in a new one.

**Fix.** The leader whose term follows a comparison notes which logs it deletes, for 10 minutes. If it starts an era, each other room's claim says from which epoch on the name has lost no log (`lead/heirs.go`).
The meeting then continues all lives between that, or its log's last end, and its own. Where two histories gave out the same life, an id proves nothing unless the log has the claim that served her.

**Tests.** The five cases of `TestALateEraInvitesSomebodyWhoseNameHasBegunAnotherMeeting` failed before, and the script's three calls now go on. In three more soaks none of 105 was wrong.
A model that tested the third cure found the same for a join under an epoch that was given out again (`TestALateEraInvitesSomebodyWhoseIDAndEpochWereGivenOutAgain`, which fails without this).
`TestALateEraInvitesNobodyPastWhatTheStoreStillHas` holds the other side. A model that did not write the design found no way in past an end.

**Cost.** The names of 10 minutes' deletions in one leader's memory, and 20 bytes in a snapshot. As after any era, a meeting whose end was lost is continued, and a repeated admin call for the lost meeting reaches its heir.

**Open.** A later leader does not know what was deleted, and 10 minutes on nobody does. And a gateway that sees any room with a higher epoch go before the era takes her meeting for ended.
It cannot tell whether its list is of a history that had her ticket's commit, and to assume not would let sleepers in after a plain restart.
`TestALateEraUnderASecondLeaderInvitesSomebodyWhoseMeetingWasLost` and `TestADeletionBeforeALateEraEndsNoMeetingThatWasLost` are marked as expected to fail.
