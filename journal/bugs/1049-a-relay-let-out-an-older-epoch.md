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

## A page brings the proof

Those worlds differ as soon as one client reaches both a gateway and the old owner. The Go client then shows that owner its successor's proof, and a page now does too.
It can send nothing but ICE checks, so it opens a spare connection for a second, whose remote ufrag is the old one with the proof in hex behind it. That is longer than any suffix, so the last release refuses the check.

We had first rejected this, since every page would open one at every crash. But an old owner does harm only once something has been taken away. So a page waits for a removal, a moderator's mute, a change of grants or viewers, or the meeting's end.

**Cost.** Nothing at a takeover. At the first such event after one, each page that has moved sends a second of checks to each failed owner. A page that is to use only TURN sends none, and nor does one behind a relay.

**Tests.** `seeded.TestAnOwnerThatNoServerCanReachStopsAtAPagesCheck` failed before. `sdk/js/test/succession.test.ts` sees that Chromium and Firefox send the check at a removal, and not at the crash. No test has a real page stop a real worker in a partition.

The two marked tests stay. In them no client brings a proof, and the argument above holds.
