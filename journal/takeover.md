# What a takeover waits for

## The problem

After a kill the store's claim took 11 ms, and clients were told 55 to 70 ms after that. With `hd` media a
pause had a tail of up to 997 ms that nothing explained. We blamed the work itself: replaying 150 logs,
and deriving 2,400 sets of keys.

A system-wide profile of the 180 ms after one kill said otherwise. Four rooms of 250, each with a few
milliseconds of work, all finished loading at the same instant, 50 ms after they began. The successor spent
135 ms of CPU on a garbage collection and 86 on page faults, against 68 on replaying logs.

A small C program gave the reason. On this virtual machine, touching a huge page took 0.11 ms if the
host had backed it before, and 5.2 ms if not. Go hands out neighbouring addresses to all threads, so they all
wait for the same page: the heap could grow by only 0.4 GB a second, however many cores were idle.

## Options

| Option | Result |
| --- | --- |
| Small pages | 1.3 ms for the same 2 MB, always. It gives up what huge pages won in [data-plane.md](data-plane.md) |
| A ballast, so that the heap is large already | Not built. Garbage would fill it, and every participant would seem to cost more |
| Keep 64 MiB beyond the heap's end populated, refilling all the time, with `GOGC=400` in a takeover | **Worse** at times: a drain's p99 was 278 ms. Populating holds the address space's lock, and the runtime waited for it with the heap's lock held. A fresh worker's heap is so small that it was still collected |
| **The same reserve, refilled only between takeovers, and no collection during one** | Chosen. The same drains had a p99 of 65 to 81 ms |

The third was tried only in a working copy. The reserve is a fixed cost of each worker, and shows in its idle memory.
Collection was postponed for 3 s at most, and then forced. That could [stop the loops](bugs/3270-a-postponed-collection-stops-the-loops.md), and [on all successors at once](bugs/4152-successors-collect-together.md), so a takeover now only raises the heap's goal.

Two smaller things were in the same profile:

- To find what a returning client had missed, the owner decoded and encoded again every record after the client's
  position. The replay now notes who may see each record, and encodes only those that are sent.
- Adding a member looked through all of the room's tracks. That is quadratic in a large room where everybody has a microphone.

## A room of 1,500

Its takeovers grew slower through a run, from 31 ms between claim and notice to over 110. The parts, timed at each of 15 faults:

| | Least | Most | Grows with |
| --- | --- | --- | --- |
| The log arrives and is parsed | 5 ms | 62 ms | The history: 50,000 records after 90 s |
| Replay | 11 | 68 | The tail. Each takeover logs 375 KB of new blocks |
| Building the lanes | 5 | 36 | Nothing |

We guessed that the replay was decoding, and decoded side by side. That part fell to between 2 and 13 ms, and the whole
did not move: 13 to 75. The rest was a deep copy of every slot in every checkpoint, made so that the owner's entry stays as it was.
A replay's entries are its own, so it now keeps them, and takes 10 to 27 ms. In turns, three runs each of ten kills, the gap's p99 went from
263, 308 and 444 ms (commit 50811c5) to 214, 238 and 206 (35c7e53). For pauses it went from 614, 672 and 573 to 539, 578 and 555.

The history is left as it is. An owner trims only what it has itself held for 50 s with a quorum, since nothing tells it how much of
the time before was an outage. So a room that moves every 6 s, as in the benchmarks, is never trimmed short of the store's limit,
and after 80 s they overstate this cost.

## Tried on paper, and left

- **Delaying the probes** that a successor sends on silent streams would save a ninth of the loops' time in the first
  130 ms. But they are what shuts a zombie out of a receiver's replay window.
- **Snapshots by the length of the tail** would shorten the replay of a room of 1,500. It would
  cost the store several times the bytes.
- **A standby that follows each log** would double the workers' memory, to save some 10 ms.

## A wrong turn in measuring

For a while the tails seemed to stay. The benchmark ran at a high priority beside other jobs, but Linux's
autogroup scheduling applies `nice` only within a session. With its group's priority raised, kills
went from a p99 of 183-243 ms to 135-171. A few other commits lay between those runs, so the priority may not be all of it.

## Loading during the wait

`BenchmarkTakeover` is a successor's whole work on one core, from the Assigns until everybody is attached. In milliseconds of one busy machine, in turns:

| Rooms | Cold | Prepared | Prepared, and with the changes below |
| --- | --- | --- | --- |
| 150 of 14 | 97 | 47 | 44 |
| One of 1,500 | 57 | 35 | 29 |
| 1,000 of 2 | 103 | 68 | 70 |

Repeats differ by a fifth, so only preparing and the large room's gain are real. Small rooms spread over all cores. What remains for the room of 1,500:

| Part | ms | Runs on |
| --- | --- | --- |
| Deriving keys | 7 | Each of the room's loops' share, side by side |
| Building members and senders | 7 | The same |
| Peers, demands and routes | 5 | One core |
| Attaching | 5, and 11 before | One core |

So its floor with several loops is the 10 ms on one core. Keys could be derived ahead too. We left that: a preparation that holds no key cannot send, whatever else goes wrong.

- **Resumes** looked at every record since the client's position, mostly other people's subscriptions. An index of the public events, and of each participant's last private one, skips them.
- **Departures** scanned every track, and then every subscription. Replaying a room of 3,000 that 2,675 had just left went from 197 ms to 30 (`BenchmarkReplayAnExodus`).

## From the claim until everybody is answered

A throwaway build stamped each phase of a room of 1,500 with media, on 8 loops. Milliseconds after the claim, on 14 busy cores, four kills and two pauses in each run:

| | Assign read | Replica ready | Members built | All answered |
| --- | --- | --- | --- | --- |
| Kill, with the history left out | 6-14 | 17-45 | 29-57 | 42-71 |
| Kill, also with short tails and batches | 3-8 | 10-23 | 21-32 | 30-41 |
| Pause, keys derived while preparing | 3-4 | 6-9 | 14-18 | 25-30 |
| Pause, also with batches | 3 | 5 | 9-11 | 16-17 |

Before any of this the same room ran 139 to 446 ms after its claim on separate machines, and now 33 and 60 in two faults there.
The floor with this layout is about 10 ms: 3 for the Assign, 2 to apply the claim to every block, and 5 to make routes on one core.
What remains after that is not the worker's. The last client read its answer some 60 ms after it was sent, in gateways and the load generator.

| Change | Why, and what it gains by itself |
| --- | --- |
| The snapshot and tail first | The transfer no longer grows with the history, which reached 26 MiB. The worker pulls the rest, so the store keeps no state for it and a lost page is only asked for again |
| A snapshot when it would spare a successor 256 KiB, and half of its own size | Each takeover logs 375 KB of new ceilings, which the next one had to replay. The slowest replica went from 32 ms to 16. It also covers a room that has just emptied |
| Ciphers derived while preparing | About 2 ms on 8 loops, and 7 on one. We had left it out so that a preparation could not send. Ciphers cannot either: sending takes blocks, which only a claim brings |
| Resumes in batches | 9 to 12 ms became 4 to 5 |
| The store says when a drain's old owner has failed | The room is claimed again at the verdict and not after 400 ms. Only the successor knows whether it has the handoff state, so it decides |

Fetching history late had one bug, which the outside audit found. Somebody who resumed and then left before their history had come was sent away with no feed, and so never
learnt the fate of their requests. Their session now stays open until it has (`TestSomebodyWhoIsPutOutBeforeTheHistoryHasComeStillGetsTheirFeed`), and so does an ended room's log.

**Not built.** Telling clients before the members are built would gain 5 to 8 ms, but a first STUN check that finds no peer costs a retransmission. A standby that follows
each large room would make a kill as quick as a pause here, 15 to 25 ms less, for a second copy of every such room.

## Many small rooms

`scenarios/bench/many-rooms.yaml` kills a worker with 1,510 rooms of two, whose successor has as many. On a quiet machine of 32 cores, with the same clients, at p99 in ms:

| | Worker has answered | Told | Gap | Bystanders' gap |
| --- | --- | --- | --- | --- |
| 1,510 rooms, commit f93521e (one run) | | 180 | 264 | 98 |
| 1,510 rooms, after | 102, 106 | 167, 153 | 228, 220 | 81, 80 |
| The same people in 151 rooms, commit f93521e | | 133 | 205 | 116 |
| 151 rooms, after | 37, 30 | 85, 78 | 158, 167 | 103, 111 |

So many rooms are still 60 ms slower than few, and bystanders are well over the 45 ms or so of a run with no fault. A room cost about 190 µs whatever its size, of which 15 went on growing
its goroutine's stack and 13 on its log line. Rooms now load on a few goroutines, and the line and the first tick come after the rush.

What is left is serial: the store link's one reader takes 50 µs for each Assign, and a third or more of that is parsing records. They should reach the loaders as bytes.
We guessed that the heap's reserve was running out, since a takeover of 3,000 people allocates 70 to 90 MB in its first 120 ms. With 320 MiB in place of 64 nothing improved on 14 saturated cores (two runs each).

Bystanders wait in the loops. In the first 250 ms passes took 12 to 57 ms there, as the new rooms' checks, probes and keyframes doubled each loop's work. A second burst of slow passes comes at 800 ms, with the postponed collection and the first checkpoints.
