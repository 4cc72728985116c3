# 1267. A moderator showed a hidden viewer by an earlier id

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** a supervisor who had left, and had come back hidden, in everybody's roster.

**Cause.** Since [1042](1042-stepping-out-escaped-decisions.md) any change of grants followed an old id to its identity.

**Fix.** A change of `hidden` follows it only to somebody who is in the roster.

**Test.** `TestAnEarlierIDShowsNobodyWhoIsHidden` fails without it.

**Cost.** A removal or a demotion still follows, or a hidden token would be a way to escape it. Its answer tells that moderator that the person was there.
