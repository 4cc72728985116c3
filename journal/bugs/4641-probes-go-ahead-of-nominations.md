# 4641: a takeover's probes went ahead of other people's nominations

**Found by** a model that captured the packets of a takeover of 1,500 people without media, after [a run on separate machines](../where-the-time-goes.md) had counted ten packets for each until the last was back.

**Cause.** Each person was sent her whole first flight before the next was sent anything: two copies of the nomination, a report, and a probe on each of three talker slots. Two more probes followed for her tiles.
She answered both nominations, reported on the probes, and showed the dead worker its successor's proof three times. Only a nomination, its answer and the report end her gap.

**Fix.**

- People who were sending or playing anything, by the log, are nominated first, and get all of that flight as before. So does any client that is not one of ours, since the log does not say what it played.
- Of the others, each loop gives the whole flight to 48, and then to one in each 2 ms. The rest get one nomination and a report, and their probes at that rate, from 750 ms on. A repeated nomination brings the report again.
- The Go client shows the proof only to an old owner that sends it something, unless it has moved to a new socket and cannot tell.

**Cost.** Beyond the first 48, an idle person whose nomination is lost waits a round trip and 20 ms. The last of 1,500 on one loop is probed after 3.7 s, and until then her browser would take packets from an old owner that had begun to send to her.
A large room in which everybody has media sends as many packets as before. They are then a tenth of a second's media.

**Options.** At first the probes went four times as fast, and began at once. When a zone was lost, three workers on one machine then still sent 19 extra packets a person in the first second, and their own viewers had gaps of 330 ms.
Pacing the first flight itself to the network's rate was weighed earlier, and would slow a storm on a network that has no such limit. Holding back everybody's probes would let an old owner's talker be heard beside the new one's, which is why the talker slots are probed at once.

**Tests.** `plane.TestATakeoverSendsWhatEndsAGapFirst`: the worker sent 6.0 datagrams a person until all were reached, and now sends 2.2. `client.TestANominatedClientShowsTheProofOnlyToAnOldOwnerThatStillSends`.
