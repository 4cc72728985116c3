# A cluster in virtual time

## The problem

`lantern sim` runs real processes, so it plays one schedule in the time that the schedule takes, and
cannot play it twice. It cannot kill a worker between two steps of a drain that are a millisecond
apart. An outage longer than an index block costs it minutes. Most rules of the log, the indexes and
the handoffs matter only in such schedules, so nothing showed that they were right, or needed.

## Options

| Option | Verdict |
| --- | --- |
| A model of the protocol, apart from the code | Not tried. None of the bugs below was in the protocol, so it would have found none. |
| The whole binary under `testing/synctest` | Not tried. It gives virtual time but not a fixed order of goroutines, so a seed would not replay, and etcd needs real sockets. |
| The production actors, stepped from one event queue | Chosen. An owner and a loop each have a function that does all that is waiting, and the store's leader is pure. |

It lives in `internal/worker/sim_*_test.go`. Real are the worker (owners, lanes, loops, ICE), `room`,
`index`, `forward`, `roomlog`, `placement` and `store/lead`. Models stand in for etcd, `shards`, links,
DTLS, gateways and clients. The shipped code gained no hook. Four loops over maps were sorted, and
150 seeds then gave the same digest of all events twice.

Three choices made it useful:

- **Blocks are room state.** A room is opened with blocks that last ten seconds, or with a guard of
  15,000, and the unchanged code then rolls and meets the jump limit in a short run.
- **The checker sees the truth.** Each event that a client is told is compared with the committed log
  at that moment. Each packet is decrypted as it leaves a worker, whether or not it arrives.
- **A gap needs an excuse.** No stream may pause for 200 ms, unless its own room or client met a fault
  in the last 2 s. That one rule is P6, P7 and "a store fault causes no gap". The excuses in
  `sim_room_test.go` are the limits in `docs/promises.md`.

`make test-seeds` runs 5,000 schedules of 4 to 13 faults on two rooms. On four cores of a shared AMD
EPYC that took 4 minutes and 860 CPU-seconds, for 28 hours of virtual time. It held 10,153 crash
claims, 4,648 drains, 2,314 outages of 1 to 21 s, 12,985 rolls, 1.5 million acknowledged changes and
65 million packets, and broke no promise.

## What it found

| Bug | Found by | Cure |
| --- | --- | --- |
| A publisher that came back with a new transport on another loop stayed frozen, if its new sequence numbers were lower | 6 of the first 400 seeds | A run's number starts from the position of the keys |
| A worker that woke from a stall took queued relay input for fresh word from its clients, or missed the stall because its loop had been idle | 5 of the first 400 | A stall makes the relays stale, and a loop has work from when a lane is posted |
| A new leader counted the workers that had died in the last 10 s as a mass failure, and left rooms on one that could not commit | 1 of 600 | Those that went before the term and have no rooms do not count |
| An idle client that was away for 3 s at each of three snapshots was told to join again | Reading; then a directed schedule | A resume's backlog ends at the committed position |
| Audio timestamps went back 128 ms: an owner began a stream with a burst after a 290 ms pause, and was replaced before the log heard of the lead | 1 of 5,000 | At first none, until the [audit](audit.md) met it too. A slot now keeps within its committed lead, and the checker allows no step back |
| Audio timestamps went back 65 ms: an Assign waited out a 226 ms pause, so the successor set the room's clock late, while the old owner still sent | 1 of 1,500 | Workers follow the clock in the store's pulses, by the least late one |

Wrong guesses:

- I expected the frozen publisher from reading, and blamed the mirrored packets that the new loop
  kept. Clearing those cured none of the six seeds. The cause was on the other loop: both had counted
  runs from 0, so a slot took the new run for its old one.
- The first cure for stale relays dropped the link at a stall. Seed 486 paused the old owner just
  before the task that sets that link, which then undid the cure. It is a flag now.
- I looked hardest for a repeated index, and there was none in 65 million packets or in 5,000 random
  histories of the index package.

One limit was confirmed and left. The store's leader was felled for 30 s at each of seven steps of a
drain, six seeds each. In 1 of the 42 runs a client's media stopped when the relay ended after 5 s.
The cure would be for the old owner to tell the gateway where the room went.

## Strain

Faults that stop things do not test flow control. `TestRandomSchedulesUnderStrain` adds those that slow them: a worker or gateway that takes up to 50 ms
for each event, commits of up to 600 ms, a room whose flow fills its links, and a partition of any set of workers and gateways. Simulated links run the
production queue. It is a test of its own, so that the earlier seeds, and what they show of the mutants, stay as they were.

Its first 3,000 seeds broke no safety promise. Six failed on time, and all were limits that the checker did not know:

- Five had somebody join, or replace a transport, while their signalling was strained. Those wait, by the order of priority.
- In one, a slow gateway read the store's last heartbeats late, and passed a request on after the quorum was lost. Its owner proposed it, so it
  could not be refused, and stayed pending until the store returned.

Later 4,000 seeds under strain passed, and then 2,500 more of each kind. One other seed found a third limit: in a mass silence a verdict waits for
the gateways' word, so a worker that is killed while every gateway is cut off from the store keeps its rooms until one is back.

## Meetings

The rooms above never end, and their clients never leave, so the simulation missed every bug about a meeting's edges. `TestRandomSchedulesOfMeetings` plays one name without media,
through the production gateways' sessions, for about two minutes of virtual time.

| It draws | How |
| --- | --- |
| Late and repeated copies | A link is held up for as much as 85 s. Its sender gives it up and repeats everything on another, and the first still delivers. That is done to clients, the app, gateways toward workers, and both toward the store |
| Names that are used again | The app ends the meeting, and somebody calls within 30 ms. Four identities are shared by all |
| Guests, grants, sleepers | The app admits, denies, removes and changes grants while its subject is away, often just before she is back |
| Older builds | A quarter of the clients state no age and no meeting. In a third of the seeds the gateways state no age |

The checker follows every log of the name, and decides for itself who may see each event. Four mutants put bugs 10 (each half), 16 and 21 back, and have no directed schedule: 100 seeds must find them.
Two of those need half a minute in which nothing else happens, and 200 seeds of plain draws missed both. So half of the runs open with a sleeper.

`TestRandomSchedulesOfPolicies` adds locks, waiting rooms and caps that change while copies of joins are on their way. Its checker holds each join to the policy, and a refusal to be final.
It found nothing in 1,500 seeds. A cap that is off by one, a lock that knows the removed, and a late copy of a refused join each pass the random meetings, and fail here.

Three more tests each add draws of their own, so that the seeds above stay as they were.

| `TestRandomSchedulesOf` | Adds | And checks |
| --- | --- | --- |
| `Eras` | The store goes back to a copy of its disks, or to none, and begins an era, often while somebody sleeps. Its nodes also restart with no loss | The checker's truth goes back with the disks. No stay or feed crosses an era. A client is invited back, and gets in, unless its meeting's end, a removal or another page came between |
| `Repeats` | Tokens that last 200 ms to 20 s, and calls that are repeated under a key for 85 s, through either gateway | A call is decided once, in its own meeting, and always gets the log's answer. Only a guest outlasts a token |
| `LateCopies` | With media: a drain's request, state and relay, an eviction or a worker's writes come up to 15 s late, on a link that was given up | All seven promises. Only the wait excuses a gap, and not the late arrival |

They found half of [bug 301](bugs/301-rejoin-mistakes-its-own-stay.md), [bug 380](bugs/380-era-on-an-unopened-log.md) and [bug 381](bugs/381-resume-into-an-ending-meeting.md). They restore no room that has media, and every era is announced at once.

The random meetings found [bug 170](bugs/170-removal-told-before-its-commit.md). It also met a limit: a released client that sleeps through its meeting's end and the log's, with a join unanswered, starts the next meeting when it repeats that join.
Two seeds in fifty did not replay exactly: a meeting's end told its people in a map's order, and the app's sessions shared a number.
Its other first failures were the checker's. It dated a removal by its commit and not by its decision, and did not know that an admitted guest's place lapses.

## Does it have teeth?

`make test-mutants` builds the product 41 times, each with one rule left out by a compiler overlay. It
runs that rule's directed schedule, and 40 random ones. Every mutant breaks a promise in its directed
schedule. The random ones catch only 22 of the 41, which is why the directed ones are kept.

| Rule left out | Breaks | Random, of 40 |
| --- | --- | --- |
| **The log** | | |
| The store refuses an old epoch | P2 | 4 |
| A repeated append is skipped | P1 | 5 |
| Nothing is told before it commits | P1 | 40 |
| Appends are sent again to a new leader | P6 | 22 |
| A Sync repairs a lost Assign | P6 | 8 |
| A counter takes effect once | P1 | 13 |
| A join takes effect once | P1 | 2 |
| A join that was passed on is never refused | P1 | 0 |
| An owner stands by its refusals | P1 | 0 |
| Changes are refused in an outage | P7 | 2 |
| Timeouts stop in an outage | P1 | 0 |
| History outlives a snapshot | P2 | 0 |
| A resume brings an idle feed up to date | P2 | 0 |
| A worker starts an epoch once | P4 | 0 |
| Keys commit before the handshake ends | P1 | 1 |
| A stream's name commits before it is reported on | P6 | 1 |
| **Indexes** | | |
| A crash claim brings new blocks | P4 | 38 |
| SRTCP has blocks too | P4 | 38 |
| A stream stays below its ceiling | P4 | 0 |
| A raise is not used before it commits | P4 | 0 |
| The jump stays within reach | P5 | 0 |
| The log keeps what the receiver has | P5, by needless rolls | 0 |
| A successor sends on silent streams | P5, by needless rolls | 0 |
| A slot rolls when its block runs out | P7 | 3 |
| Each epoch has its own SSRCs | P4 | 1 |
| A first ceiling binds once proposed | P4 | 0 |
| A slot never goes back to an old SSRC | P5 | 1 |
| Retransmissions use RTX | P4 | 27 |
| Owners share the store's clock | P6 | 35 |
| **Handoffs** | | |
| The old owner stops before it gives | P4 | 18 |
| A successor starts where the gift says | P4 | 22 |
| The old owner forwards until it is asked | P6 | 14 |
| The old owner relays to clients; from clients | P6; P6 | 0; 0 |
| A successor gives up on a gift | P6 | 0 |
| Packets carry their epoch | P3 | 40 |
| A stalled worker falls silent | P3, on the wire | 10 |
| A stalled old owner drops what was relayed; a stalled successor | P3; P3, on the wire | 0; 0 |
| A new transport starts a new run | P6 | 0 |
| Old deaths are no mass failure | P6 | 0 |

Two of these need several edits, because the rule is kept in more than one place: the old owner's
stop takes four, and RTX two. "A worker starts an epoch once" needed an owner stopped by hand, as I
found no natural schedule that assigns an epoch twice.

## What it cannot show

| Rule or fault | Why not | Held by |
| --- | --- | --- |
| The fence key, reads after a fenced commit, disks, and what starts an era | etcd is a list of batches here, with one leader at a time | `internal/store`, `ledger` and `member` |
| Epochs never repeat after a deletion | It is not checked where rooms end | `TestEpochsNeverRepeat` |
| The epoch gate and its 60 ms hold; what a gateway refuses | Clients and gateways are models | `client`, `sdk/js`, `internal/gateway` |
| The guard of 2,048 | It breaks no promise: the index histories also pass with a guard of 0. It spares NACKs | |
| A gift is never readdressed, and is accepted once | No mutant was written | `TestEveryMishapAtEveryStepOfAHandoff` plays the schedules |
| The keyframe cache, simulcast, congestion | They shorten gaps that are within 2 s anyway, and the model has one layer and no bandwidth | `internal/media`, `internal/e2e` |
| Data races, and a pause in the middle of a loop's pass | One goroutine runs each step whole | `-race` on the cluster tests |

## Replays after a crash

A successor has no replay window. It refused a stream's first packets only if their timestamps were
over 400 ms late, and only for a second. So the whole recent past of a stream that fell silent at the
crash could be replayed a second later.

| Option | Verdict |
| --- | --- |
| Refuse what the timestamps place before the claim | A killed owner forwards until about 10 ms before the claim, and a zombie after it. The logged clock is good to 200 ms. To be sure, the successor would have to refuse live packets for that long, against an audio target of 150 ms for the whole gap. |
| Log the clock more tightly | A bound near the network's jitter would have every stream logged at every checkpoint, and would still not cover a zombie. |
| The client names its next index | A browser does not know it. |
| Refuse what was sent before the first live packet of any of the publisher's streams, by the transport-wide sequence number | Chosen, beside the timestamps. It costs no gap and no log entry. |

Only a timely packet may set that floor. In my first version any authentic one could, and an old RTX
packet whose 16-bit number seemed to lie ahead would have shut out live media.

What remains cannot be cured without a gap: before any live packet, a replay of the last moments is the
same bytes at the same time as a packet that was delayed. So the end-to-end test, which drops all live
packets, rightly replays only those over 600 ms old.
