# 202. A moderator's mute was still undone at a rejoin, in three ways

**Found by** a model that recorded clients' requests. They are variants of [20](020-mute-undone.md).

**Showed as** an open microphone: if her join took over 2 minutes, if she had two microphones, or if her first rejoin committed and she had to make another.

**Cause.** The 2 minutes counted from her first attempt. The first mute that was owed settled the whole source. And a stay that was replaced passed on nothing that it had inherited.

**Fix.** The time counts from her first track, since an outage can also come after the join. A source stays silenced until she opens or stops it herself. A stay that published nothing passes on what it inherited.

**Test.** `TestAMuteHoldsThroughAnyNumberOfRejoins` fails without it.

**Cost.** Somebody who was muted, timed out and reloaded has to unmute once more, however late her first track comes.
