# What a room may put on a gateway's link

## The problem

All of a worker's rooms share one link to each gateway. Three things grew with the square of a room, or without bound, and at 128 MiB the link closed for everybody:
a roster for each join, an answer and a copy of the missed events for each resume, and live events for a gateway that could not keep up.

## Rosters

| Option | Verdict |
| --- | --- |
| The gateway applies the room's events to a roster of its own | A second copy of the room's rules, which must match across versions |
| Send a common roster and let the feed start there | A feed must start at its join, or a newcomer reads earlier chat |
| The roster as bytes that are only appended to | One departure or mute resends all of it |
| **Encoded items by id, and the changes since the gateway's last version** | Chosen. The gateway joins bytes and parses nothing |

Which items changed is found by comparing pointers with the state's, after any event but the few that are known to add or change nothing. So a new kind of event cannot make a copy stale.
Filling a room of 1,500 with 256 bytes of attributes each, the worker's encoding takes 830 ms afresh, 380 from encoded items, and 13 as updates (`BenchmarkRush`).
The middle figure, for older gateways, was 15 when one buffer was kept for all joins. We gave that up to have one mechanism.

The worker may forget a gateway's version at any time, and then sends the whole. So the two ends need no agreement on when a subscription ends.

## Resumes

A gateway sends a room's resumes in batches of 256. The answer holds what they share once, and each missed event goes once with a list of sessions:
under 200 bytes a person, with a 16 KiB message missed (`TestAMissedEventCrossesALinkOnceForABatchOfResumes`).

A stream for each room, with no lists, was the first design. Private events, grants and sessions that are behind all need a list anyway, and it costs two or three bytes a session.

## A full link

| Option | Verdict |
| --- | --- |
| Refuse the room's changes while any of its links is full | One slow gateway stops the room for people on all the others |
| A queue for each room and gateway | It must be bounded, and then what? |
| **Stop sending, and let those sessions catch up from the log** | Chosen. The log is the queue, and it has a budget already |

The sweeps that served people who had been away now belong to each gateway's subscription, and take a step only while the link has space. In
`TestAFullLinkHoldsBackOneRoomAndLosesNothing` a room offers 16 MB a second to a link of 2: under 1.5 MiB waits, every message arrives, and another room's change is answered within 150 ms.
Joins wait in the admission queue meanwhile. That queue now serves rooms in turn, and no room can fill it.

## Lossy messages

Cursors in the log cost a commit each and crowd out the history that resumes need. A lossy message skips the log, and is dropped when its link has 64 KiB waiting, long before anything else slows.
A room's cap counts deliveries, since a message to 1,500 costs 1,500 writes at the gateways.

First come, first served under that cap would starve those whose messages always arrive last in a frame. A queue for each sender would hold stale cursors.
So half of the room's burst is open to a sender only in proportion to how long it has waited, up to a second.

## A rush into the largest room

With rosters sent once, `roster-rush.yaml` still had a join p99 of 3.4 to 4.2 s. We suspected that the worker was out of CPU. But a join cost it about 1 ms, half of that in DTLS, and its two cores were a third idle.
The admission queue slows as the loops get busy, to a floor that follows its number of turns, and two cores had one. One run each on a quiet machine, without the kill:

| Turns | Floor, joins a second | Join p99, ms | Forwarding p99, ms |
| --- | --- | --- | --- |
| 1 | 160 | 3,449 | 36 |
| 2 | 160 | 2,744 | 33 |
| 1 | 320 | 204 | 46 |
| **2** | **320** | **136** | **23** |

That figure needs a machine with cores to spare. On 14 shared hyperthreads the whole scenario passed three times, but with a join p99 of 1.5, 2.3 and 3.8 s. In the run that was sampled no join waited
in the admission queue, and the load generator, which decodes every roster, took over 100 CPU-seconds. We did not find where they waited.

`chatty-room.yaml` passes on the quiet machine with the ordinary rooms' acknowledgements at a p99 of 15 ms. On the shared one that was 18, and 76 with 19% of its time stolen.
Of the messages accepted in the run with 18, 2,878 were the chatty room's and 662 the audience's.
