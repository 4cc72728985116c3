# One room's share of a gateway

**The problem.** A room that kept every limit could take a gateway's memory and time from the others: bugs [4100](bugs/4100-small-events-took-gigabytes.md), [4101](bugs/4101-a-busy-room-held-up-the-others.md) and [4102](bugs/4102-a-file-for-each-listener.md).
The limits count a room's bytes once, and a gateway paid for them once for each recipient.

## What was chosen

| Cost | Before | Now | Commit |
| --- | --- | --- | --- |
| A socket's note of an event | 24 bytes and more, uncounted | One bit. A room writes events on pages of 64, which `gateway/feed` shares | ec9aa257 |
| A LiveKit call's events and packets | A copy of each | One decoded event and one packet for all calls | ec9aa257 |
| Its tracks, and the descriptions that it is sent | A copy of each | Shared | c3643759 |
| Waiting for a room's lock | Any of the poller's goroutines | None: the action is left in the room's mail | c3643759 |
| The poller's turns | By age | Half by age, and half in a round of rooms | c3643759, c4fa28ed |
| The kernel's unsent bytes | Up to 4 MB a socket | About 50 KB | c3643759 |
| What sockets keep for themselves | 4 MiB each | The same, but 64 KiB once all have 128 MiB more than that | c3643759 |
| Who sees an event, at the owner | Asked of each reader | Remembered until sessions or grants change | 156bf695, 3a0ae30f |
| An event's recipients on a link | 9 KB | The number of a list that the gateway keeps | 3a0ae30f |

A gateway says with each attach that it keeps lists, so neither end needs a cluster version.

## Figures

A room of 3,000 was at one gateway of two cores, with a `GOMEMLIMIT` for 2 GiB, beside a call of two that made 50 changes a second. Each run took 20 s.
The clients, workers and store shared two more cores, on a machine that was busy with other work. No cgroup set a hard cap: the gateway's peak and its sockets' send buffers were read instead.

With 9,000 messages of one byte offered each second, 4a37e7cd and the same with only these changes took turns:

| | Gateway, MiB | Send buffers, MiB | The call's p99 | The median reader's lag, in entries | Entries a second | Clients cut off |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,120, 900, 214 | 0, 1, 2 | Over 10 s, over 10 s, 1,433 ms | 85,528, 112,031, 151,232 | 6,999, 7,926, 8,587 | None |
| After | 553, 470, 512 | 122, 144, 140 | 38, 69, 39 ms | 10, 3, 35 | 4,055, 4,951, 3,348 | 580, 11, 729 |

The last two columns are worse. The clients are now sent every event, and probably ran out of CPU to read and send. With slow lines, which spare them that, the room took 7,903 entries a second.

Each other limit was played once, just before c4fa28ed:

| Offered each second | Gateway and send buffers, MiB | The call's p99, ms |
| --- | --- | --- |
| 9,000 small messages, to lines of 32 KB/s | 640 + 146 | 35 |
| 100 messages of 16,000 bytes, to such lines | 403 + 123 | 25 |
| 300 attributes of 4,000 bytes | 510 + 140 | 52 |
| 15,000 private messages | 68 + 0 | 46 |
| 9,000 messages and attributes in turn, where half may read no messages | 398 + 103 | 30 |
| 30,000 lossy messages of 1,000 bytes | 72 + 4 | 30 |
| 30,000 small messages, with the call on the same worker | 725 + 148 | 128 |

Most of the live heap is then the 64 KiB that each blocked socket is in the middle of writing.

**What ordinary calls pay.** A copy of `scenarios/sessions.yaml` with 3,020 people and more churn was played three times each, in turns. The times are within the runs' spread. The gateway may use some 5% more CPU.

| | Gateway's CPU, s | Changes, p50 | Changes, p99 | Joins, p50 | Joins, p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 3.9, 3.7, 3.6 | 19, 22, 18 ms | 44, 59, 34 ms | 37, 37, 40 ms | 72, 92, 93 ms |
| After | 3.7, 4.0, 4.2 | 19, 20, 21 ms | 51, 41, 63 ms | 37, 37, 42 ms | 73, 89, 117 ms |

## What failed, and what was not built

- **Shared pages alone** took the call's p99 from 1,500 to 127 ms. But the gateway then kept up, so the owner asked 3,000 readers about each event, and refused three changes of four. Send buffers reached 2,247 MiB with large messages.
- **Then the owner's lists, the mail and the round** gave 37 ms and 68 MiB, which looked like the end. A profile showed the owner in its sweeps, and the room's own readers were 150,000 entries behind: [bug 4660](bugs/4660-a-busy-crowds-feeds-never-caught-up.md).
- **Turns by room alone** starved a large room: [bug 4663](bugs/4663-small-rooms-starved-a-large-one.md).
- **A limit on deliveries,** as lossy messages have, was not built. It would refuse programs that keep the released limits.
- **A range of the room's events for each reader** was not built. It breaks into a range for each event once some people may not read messages.
- **To stop a call's feed while SCTP is full** was not built. Its acknowledgements come through the same queue.

## Not covered

- A logged refusal is in the sender's feed, so it comes only after the backlog before it.
- No room of 3,000 LiveKit clients was played. Each call still keeps 8 bytes for each packet that it holds, and maps of all people, and takes CPU for every event.
- What clients send was bounded later, in [bug 4821](bugs/4821-nothing-bounded-a-gateways-unfinished-input.md), which also has these limits under a hard cap.
