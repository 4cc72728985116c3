# 20. Timing out undid a moderator's mute

**Found by** a model that tested the Go client, and by one that tested the SDK.

**Showed as** a microphone that opened by itself after 36 s offline. If its grant had been taken, the track was dead for good.

**Cause.** Somebody who had timed out got `REJOIN` without the rest of her feed. Her client published its tracks as it last knew them.

**Fix.** She gets the feed first, all but her own `left`, which would end the client. That works for released clients too.

The history may be gone by then, so from room version 3 the state also keeps the sources that somebody else muted or stopped. If she publishes one unmuted within two minutes of her next join, a mute follows in the
same commit, as it follows a lost grant. Committing the track as muted would not do: the SDK would see a difference, and ask to unmute.

A resume that met a time-out which had yet to commit was sent that `left`, and did not join again. It now waits for the commit.

**Test.** `TestAMuteHoldsForSomebodyWhoTimesOut`, with a mute and a lost grant, after 40 s and 4 minutes, fails without it. The probes `client/missed-mute` and `sdk/mute-while-away` were wrong and are right.

**Cost.** Somebody who was muted, timed out and reloaded has to unmute once more.

**Later.** Somebody who is still in the room, and must join again because the history has given way, replaces herself as a reload does, and lost the mute. The owner now logs that her feed is lost before it tells her,
and her next stay then inherits as after a time-out. A reload still inherits nothing. `TestAMuteHoldsForSomebodyWhoseHistoryHasGone` fails without it. That `REJOIN` now waits for a commit.
