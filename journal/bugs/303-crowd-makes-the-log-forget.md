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

**Open.** If the restore lost her whole meeting, and a newcomer begins another before the era, she gets `GONE`: the log looks as if hers had ended. Only her ticket shows otherwise, and the owner is not told what that lacks.
A soak of twelve blackouts ended 14 calls so, before the third cure. Six were traced to this, and the others not at all. `TestALateEraInvitesSomebodyWhoseNameHasBegunAnotherMeeting` is expected to fail. No fix was tried.
