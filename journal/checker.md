# The checker and the load that it judges

## The problem

Every claim about lantern rests on `lantern sim`, so the checker has to be harder to fool than the
servers are to break. It also has to be cheap. `crash-storm.yaml` delivers 760,000 packets a second
to 6,000 sockets on the machine that runs the servers, `store-outage.yaml` lasts 640 s, and
`fleet.yaml` has 600,000 sessions on many hosts. Recording packets and judging afterwards would be
15 million records for the first of those alone, and would need the hosts' clocks to agree.

## Design

**A room lives in one process.** "Due" depends on what a sender captured and what a viewer had been
acknowledged, so both ends share a clock and a memory. Nothing crosses processes but histograms,
counts and a few examples. The one global fact is when a fault moved its last room, which costs one
extra round before the verdict. The price is that a room cannot be larger than a process can carry.

**Judge as it goes, and keep what the timeline will need.** A fault's window is known only
afterwards, so each participant keeps its intervals without a usable frame: those of 60 ms or more
exactly, and the rest folded into the longest of each half second. Folding can overstate a gap at a
window's edge, never to 60 ms, and cannot hide one.

**A payload says what it is.** The client library, not the generator, cuts frames into packets, so a
header for each packet was not possible. A frame is a run of 32-byte cells that each name the room,
track, layer, frame, times and their own place. Any packet identifies itself, and every byte is
compared. Assembly then needs neither RTP sequence numbers nor picture ids, which are the things that
the worker rewrites and might get wrong.

**The wire check shares no code with either end.** It derives the session keys and finds each
datagram's index by authenticating it, trying rollover counts outward from the last. It runs before
the emulated network, the replay window and the epoch gate, since a reused nonce leaks whether or not
the receiver accepts the packet. Used indexes are kept as runs, a few for each stream. Its tests
encrypt with pion.

**The first witness sets the history down.** Each log position holds a digest of the first version
seen, from a feed or from the log, and all others are held to it. The store trims its logs, so they
are read every 5 s, and the final state is compared with each participant's acknowledgements too.

## Does it catch anything?

`violation_test.go` plays a correct cluster in virtual time, with at least one planted bug for each of
the 16 kinds, and near misses that must pass. That leaves the wiring untested, so we also built the
real binary with one fault at a time (`go build -overlay`) and paused a worker under 36 people:

| Change to the product | Found |
| --- | --- |
| None | nothing |
| A crash claim brings no new index blocks | 1,829 `index_reused`, 32 `sequence_regressed`, `call_dropped`, `slow_recovery` |
| One participant's feed counts public events as private | 3 `order_gap` |
| Later subscriptions are acknowledged but not applied | 49 `lost_acked_change` |
| A talker hears itself | 3,345 `wrong_media` |
| No epoch gate or replay window, and a zombie that does not notice its stall | 27 `stale_epoch_delivered` |
| Witnesses wait 2.5 s | nothing: the clients' reports moved the rooms, and the gap was 903 ms |
| The same, and clients wait 2.6 s | `slow_recovery`, 2,566 ms |
| Witnesses wait 22 ms | nothing: no healthy worker lost a room |
| Witnesses condemn a healthy worker | `needless_move` |

Its first real catch was in `crash-storm.yaml`: ten bystanders with gaps of 222 to 476 ms, on a
machine so busy that noise was the easy explanation. Making each example say how the gap began and
ended ("across a swap until a keyframe") showed that they were all alike, and that the same two people
were hit at the same moment in two runs. We first suspected the congestion controller, misled by the
generator's lag; stopping the generator or the worker for 70 ms twice a second reproduced nothing. The
cause was in rooms spread over several loops, where a viewer that could wait for a keyframe used up
the one request a tick that a viewer with no picture also needed.

## Where the checker was wrong

| First version | What it did | Now |
| --- | --- | --- |
| A source is allowed from when it is due to *this* participant | A newcomer got a 151 ms old frame of a talker who had just stopped: one false `wrong_media` in 15 million packets | A source is allowed for a second after it stops |
| Up to three talkers are due from their first frame | With three, a newcomer waits for a seat to be freed, and gaps of 170 to 233 ms were charged to unrelated faults | With no seat spare, a talker is due once selected. The wait is real all the same: about 100 ms of its first word is lost |
| A sender is due from the instant that it starts | Flawless audio over 40 ms paths scored 102 ms at each change of talker | The emulated delay is taken off that first wait |
| All the generator's lag within a gap excuses it | Steady lags of a few tens of milliseconds "explained" 261 ms of a 277 ms gap that was the worker's bug | Only the longest single stall does |
| Only joins into a room with media are timed | Groups with `delay` had no join time at all | All are, less any wait for a first sender |

## What the generator costs

Waking a goroutine for each datagram costs more than reading it, so a few loops poll all sockets
through `epoll` every millisecond and send the frames that are due. Kernel timestamps keep that tick
out of the measurements. Each loop takes about 60,000 packets a second.

The first profile of `crash-storm.yaml` (11.1 cores, 14.6 µs for each packet received) was flat: 35% in
the kernel, 22% in the checker, and only 2% in AES-GCM decryption itself. The hottest lines were first
touches of a client's memory, since each of its packets comes milliseconds after the last. On a third
of that load (251,000 packets a second for 6 s, on a shared 32-core EPYC virtual machine), with the
workers' CPU as a yardstick for the machine's drift:

| Variant | Generator, CPU-s | Workers, CPU-s | Ratio | Lag p50 | Kept |
| --- | --- | --- | --- | --- | --- |
| First version | 22.6, 22.6 | 16.0, 16.0 | 1.41 | 1.7 ms | |
| Heap on huge pages | 20.4, 20.3, 19.0 | 16.0, 15.6, 14.8 | 1.28 | 1.7 ms | yes |
| That, and the checker's hot fields side by side | 20.0, 22.0 | 15.6, 17.3 | 1.28 | 1.8 ms | no: no gain |
| Those two, and a 2 ms tick | 19.0 | 15.6 | 1.22 | 2.6 ms | no |
| Those two, and a 4 ms tick | 17.8 | 15.1 | 1.18 | 4.6 ms | no |
| Those two, and one thread more than there are loops | 18.0 | 14.8 | 1.22 | 1.8 ms | no |

We expected most from the layout, and got nothing. A longer tick delays each answer to a NACK or a
keyframe request, and so lengthens the gaps being measured. Fewer threads would make a handoff's
signalling queue in the generator.

With the default collector setting and no media, 12,384 sessions making 4,400 changes a second took 2.9 cores, and 77 KiB each, through a
join burst and a kill. A third of that CPU is Go's scheduler waking for single messages.

## Stricter rules

| Rule | Why |
| --- | --- |
| `unexplained_gap` | Gaps were judged only near a fault. A freeze when a zombie woke, 10 s after its rooms had moved, or one from balancing, passed. |
| "No quorum" is true only near a real loss of it | Any store fault used to excuse any refusal for as long as it lasted, so a leader cut off for 40 s excused 40 s of them. |
| The warm-up wants a first frame of each stream | It wanted every stream of everybody under 200 ms old at one poll, which lossy links never give. |
| Keys that are reported twice are one key | The client reports them again on each new socket. The checker began a fresh record of indexes each time, and would have missed a reuse across a crash. |

One rule had to give. A client now resumes on a second connection while the first still feeds it, so a
new connection's first `Feed` may go back to the position at which it was dialled. The repeated events
are still compared, and any other repeat is an `order_gap`.

## Sessions at half the cost

The generators took half of the whole fleet's CPU, though only 2% of its people had media. In a
profile of 2,916 sessions over TLS, 42% was Go's scheduler: each message, write and timer started or
woke a goroutine, and so a thread. Each row is one run of 20 s on a busy 32-core machine, and the
first figure for comparison ran at the same time, or just before.

| Variant | CPU-s, against the goroutines' | What else | Kept |
| --- | --- | --- | --- |
| Two threads | 9.8 against 15.4 | Join p99 225 ms against 123 | no |
| One thread | 7.2 against 15.4 | Joins took 9 s, and ack p99 doubled | no |
| One thread that sleeps 1 ms without yielding | 4.9 against 15.4 | Ack p50 38 ms against 9, as the runtime no longer polled. Gateways got a fifth cheaper, which would have flattered them | no |
| Threads by load: all of them once a loop is 5 ms late | 12.6 against 13.6 | The machine's own jitter set it off several times a second | no |
| The same, by the length of the run queue | 13.3 against 15.9 | Ack p99 22 ms against 16 | no |
| Signalling and timers on the loops | 6.5 against 12.6 | 286 MiB against 411. Ack p50 14 ms against 13 | yes |

We expected the number of threads to be enough, and it never was: few threads are cheap and cannot
take a burst, and a rule that switches between them distorts what is being measured. The loops needed
two hooks in the client, `PolledConn` and `AfterFunc`. A loop does up to 300 µs of this work at each tick,
and hands the rest to a fixed set of helpers, so a takeover still has every thread at once.

The price is in bursts. With four threads, the gap p99 of a drain of 1,500 people without media was
105, 80, 134 and 79 ms before, and 133, 102, 122 and 98 beside those runs. The last two had a loop that helps
instead of sleeping, and a table of files that is enlarged beforehand; we did not measure those apart.

When 700 people of `chatty-room.yaml` came back from 10 s away, with 1.6 MB to read each, 700 goroutines
queued for the room's lock while they held their clients' own, and the loops waited 3.5 s behind them.
With bounded helpers the longest lag was about 200 ms, and events are now hashed outside that lock.
