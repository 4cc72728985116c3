# 49. An acknowledged unmute sent nothing, and a refused one went live

**Found by** a model that tested the Go client. Bug 111, of which only the name "unmute twice" was kept, is taken to be the same.

**Showed as** a microphone that every roster showed as live, with 0 of 150 frames heard, when its unmute crossed a moderator's mute. And an unmute that an outage refused took effect at the next rejoin.

**Cause.** One flag held both what the application wished and what the room had decided. `SetMuted` and others' events wrote it, and no outcome did.

**Fix.** `client/mute.go` keeps the two apart. A track is sent unless the application's last word was to mute, or the room has it muted and no unmute is undecided.
A rejoin publishes it muted if either says so. `Client.Mute` and `Submit` of one's own track now go the same way: a moderator's "mute all" had left her own track to be published again unmuted.
A rejoin's publish that is forbidden is tried once more, muted, so a track outlasts a grant that was lost unseen.

**Test.** `TestATrackIsSentAndPublishedAgainAsItsOutcomesSay` has ten orders of events. Five fail without the fix, one of them with two unmutes. `TestAMicrophoneThatLostItsGrantUnseenIsPublishedAgainMuted` fails too.
The probes `client/unmute` and `client/refused-unmute` are right.

**What failed.** The first fix cleared a mute only at an acknowledged unmute. A model that tested it had an outage refuse a mute and then the unmute, which left a microphone dead that every roster showed as live. That is now an eleventh order.

**Cost.** None. The SDK settles the crossing the other way, by muting again. Both agree with the log.
