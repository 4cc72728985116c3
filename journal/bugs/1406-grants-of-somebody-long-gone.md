# 1406. No token could end a promotion of somebody who had long gone

**Found by** a model that tested grants in a meeting with a long history.

**Showed as** a moderator whose newer token had only `subscribe`. The admin API had promoted her after 1,100 others had left since she did. A mute of a hidden viewer who had left as long ago got 404.

**Cause.** A room keeps the tokens' grants only for the last 1,024 to leave. With nothing to compare, it took her next token for the one that she had had.

**Fix.** Such a promotion is now refused, with the advice to put it in her token. Grants can still be taken from her, and given back.

**Test.** `TestNothingIsGivenToSomebodyWhoseTokenIsForgotten` fails without it.

**Cost.** That refusal.

**What else was considered.** Letting any newer token end the promotion would lose it at her next reload. Keeping the grants of 100,000 people would add to every snapshot of a large meeting.

**The hidden viewer** is forgotten altogether, so that an audience cannot fill a room's state. So a meeting that is large enough to forget anybody now takes grants from any identity. The price is that a mistyped identity gets no 404 there. `TestAHiddenViewerWhoLeftLongAgoCanBeSilenced` failed before.
