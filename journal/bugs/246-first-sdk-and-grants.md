# 246. The first version's SDK does not follow grants, or a mute in a rejoin's feed

**Found by** a model that tested released clients on today's servers. **The first half is open.**

**Shows as** tiles that stay dead after `subscribe` is taken and given back. And a microphone that the room muted right after its publish was shown as live, and was not heard.

## The mute

**Cause.** That SDK learns its track's id from a promise, and so only after the whole `Feed`. It missed a `muted` or an `unpublished` in the same one.

**Fix.** A gateway begins a new `Feed` for such an event, if the one that waits holds a `published`.

**Test.** "follows a mute that comes right behind its publish", in `released.test.ts`, runs that SDK in Chromium, and failed before. `TestATrackIsNotMutedOrEndedInAFeedThatPublishes` holds the rule.

**Cost.** A gateway reads an event's first tags for each recipient, and a client that is behind may get more messages.

## The tiles

**Cause.** That SDK reads no `granted` event, so it believes that it has the slots which the room has cleared.

**Why it stays.** The second version documents that they are cleared, and its clients would be sent tracks that they have dropped if slots came back. Its `Join` does not differ from the first version's
in any field that every browser sets, so a server cannot do it for the first alone. No event that the first version reads makes it subscribe again, but for the end of a track.

**Test.** "shows its tiles again", in `released.test.ts`, is expected to fail.
