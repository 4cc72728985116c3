# 1064. A short loss cost a Go client its media for a whole outage

**Found by** a model that put both clients through store outages.

**Showed as** no media until the store was back, after 1.5 s without UDP.

**Cause.** The client closed its transport before it asked for a relayed one. That request takes a commit, so it had neither when UDP came back.

**Fix.** It uses the old transport until the new route comes, and stops asking if the old one is heard again. [Bug 1063](1063-a-check-is-not-a-path.md) has the rule that this is part of, and its cost.

**Test.** `TestATransportIsKeptWhileTheRoomRefusesAnother`.
