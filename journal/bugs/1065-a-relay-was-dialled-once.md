# 1065. A Go client dialled its relay only once

**Found by** a model that restarted relays in store outages.

**Showed as** no media for a client on TCP, from its relay's restart until the store was back.

**Cause.** A transport dialled each address once. Only a new transport dialled again, and that takes a commit.

**Fix.** A check dials again if its connection has ended, and the keys stay. [Bug 1063](1063-a-check-is-not-a-path.md) has the rule that this is part of, and its cost.
A connection that died in silence was missed, and became [bug 1279](1279-a-connection-that-died-in-silence.md).

**Test.** `TestARelayIsDialledAgainAfterItsConnectionEnds`.
