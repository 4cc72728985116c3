# 391. The guest list was copied to each moderator, past a full link

**Found by** a model that tested what a client can cost.

**Showed as** a link that closed for all its rooms, or a healthy worker that was failed. 499 guests waited, and one moderator changed her own grants 900 times, or 1,500 moderators joined.

**Cause.** The list, of up to 260 KB, was sent again at every change of a moderator's grants and at every join, once for each session, and whatever the link held.

**Fix.** A session remembers which list it has, and is sent only one that it lacks. One copy crosses each link. On a full link the session falls behind, as for an event, and is told when it has caught up.
A list is followed by the next no sooner than its copies take at 8 MiB a second. At the gateway it replaces one that has not left.

**Test.** `TestAModeratorIsSentOnlyTheGuestListsThatSheLacks`, `TestAGuestListCrossesALinkOnceAndLessOftenTheMoreItCosts` (317 MB before), `TestGuestListsWaitForAFullLink` and `TestASlowModeratorGetsOnlyTheNewestGuestList` failed before.
On real processes the worker peaked at 117 and 122 MiB in the two cases, where it had 400 to 650. No link closed, and no worker was failed.

**Cost.** A new moderator gets the list up to 200 ms after her grant. With 500 guests of ordinary names, it lags by more than that from about 40 moderators on, and by 7 s with 1,500.

**Wrong guess.** Our first test of a full link passed without the fix. It changed the list by joins, and those already wait for the link.
