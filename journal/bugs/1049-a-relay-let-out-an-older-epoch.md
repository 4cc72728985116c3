# 1049. A relay let out packets of an older epoch

**Found by** a model that compared the manual's limits with the brief.

**Showed as** an old owner's packet after a successor's, for a client with no epoch gate. We reproduced both ways in tests of the relay.

**Cause.** A relay knew of a successor only from that successor's own announcements, in the order that its socket had them.

| Way | Fix |
| --- | --- |
| The client moves to a relay that the successor cannot reach | A worker with inherited flows tells a pool's relays of each other. Each tells the rest, every 250 ms, of the successors for which it serves clients. They shut the old owner out, and tell it to stop announcing |
| A relay pauses for under 0.5 s, while both the room and the client move. The old packets are ahead of the announcement in its socket | After 60 ms without a pass, it sets all input aside, takes the announcements of successors that have found their clients, and only then forwards |

A successor that is still seeking its client is not taken early. It has sent nothing, and a drain would lose the old owner's last packets.
Lowering the limit for a stall would have been simpler, but each hiccup of 60 ms would then cost all of a relay's clients 0.6 s.

**Cost.** About 30 bytes to each relay of the pool in 250 ms, for each client whose room has ever moved. An idle loop wakes every 20 ms, where it was 100. Relays should now reach each other. The last release ignores the new fields.

**Left.** A relay that is cut off together with the old owner cannot tell that from a store outage, in which it must forward. Nor can an owner that no server reaches, so that goes on forwarding for somebody who has since been removed.
`TestARelayThatIsCutOffWithTheOldOwnerShutsItOut` and `TestAnOwnerThatNoServerCanReachStops` are expected to fail. A paused relay also misses an announcement for which its socket had no room.

**Tests.** `TestARelayHearsOfASuccessorFromAnotherRelay` and `TestWhatWaitedOutAShortPauseIsNotSentAfterALaterEpoch` failed before.

**Why what is left has no fix.** Take an owner and a relay that hear each other and their clients, and no other server. In one world the store is down, and P7 has them forward.
In another a successor has been claimed. They receive the same datagrams in both, since a standard client says nothing of epochs, and so must act alike.

**A way that was weighed and not built.** The Go client already shows a replaced owner its successor's proof. A page could carry that in the ufrag of a spare connection, to the old owner's address.
Every page would then open one at every crash, to mend a partition in which an owner reaches its clients and no server at all. The marked test has clients that show no proof, as pages do.
