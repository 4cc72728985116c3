# Checking upgrades, and faults in a row

## The problem

The [audit](../audit/README.md) plays one build, on rooms that never end, and its plays predate commits in flight,
prepared drains, tunnels and verdicts over UDP. Each of those had tests from the model that wrote it. A second
model, which wrote none of them, checked them from outside.

## Method

The audit's recorder and judge were kept, and a copy was given more plays and a second load. A new checker would
have had to earn trust again, while this judge already opens every datagram and has doctored records to test it.
The copy is not in the repository: it needs a build of 9036f28, and its plays take over ten minutes.

| Added | How |
| --- | --- |
| Upgrade and rollback | Every node starts as 9036f28 and follows the runbook, with kills, pauses and changes of leader in each mixed state. Also all three store nodes at once, on their old directories. Once more with the released Go client |
| Changes of leader | Six in a row, by pause or by a kill with a kept, old or empty disk |
| Damage | Flipped bits, zeroed pages, truncation or changed values in a drawn file of a stopped node; changed values in the running leader's database, and then a rolling restart |
| Drains | With the leader, two other workers or a gateway failing in the first 70 ms; undone within 40 ms |
| Partitions | A worker with a gateway; a zone with a store node; the leader from gateways or workers; UDP between servers, one way, both ways or 30% of it |
| Pauses | 70 to 300 ms, and 0.9 to 1.6 s on each worker in turn |
| No signalling | Every gateway down for 45 s, and for 120 s with a drain inside |
| Meetings | Six names, each reused about once a second. Every meeting has a signed role, a guest without grants, private messages, a removal, old tokens, a repeated `DELETE`, and messages that race the end. The webhook endpoint fails for 4 s in every 11 |

The machine had 32 shared cores and a load average of 20 to 105. A missed limit was put down to that only where the
clients' own lag exceeded the miss: gaps of 200 and 210 ms beside lags of 162 and 158 ms. No run was repeated on the same build.

## What it found

But for the last row, no run lost or altered an acknowledged change. None left a hole in a feed, handed over an old epoch
or reused an index. In 1,380 meetings nothing crossed into the next, no removed token got in, and all 9,750 webhooks came in order.

| Finding | Cause | Fixed in |
| --- | --- | --- |
| A healthy worker was given a room and never told. 60 people were silent for 3.4 s, until the next play happened to change the leader | Nine seconds earlier it had woken from a pause and opened a tunnel. It sent a `Sync` on each link, the tunnel's came last, and the leader kept only that link, which was closing | b55ee08 |
| After a drain from 9036f28, a camera could not be decoded for 17 s, and nobody asked for a keyframe | The old build hands over no timeline. The successor's first packet was a repair, which it took for the newest frame, so two frames got one picture id | 1fdab1b |
| A rollout with an unreachable media address replaced five workers of six before it halted | Each was ready at once, and failed a second later, when the rollout had moved on | 1ba698e |
| Somebody who left just before a removal came back. A reload shed the attributes that the app had set | Both were kept on the participant, and not on the identity | f6d2743 |
| `POST .../messages?to=bob` went to everybody | Unknown query parameters were ignored | 59d1f48 |
| Values that were changed on one disk just after an upgrade were served, with no error | They lay in batches that 9036f28 had written, which have no checksum. The same play passed twice on batches of this version | Open, until those batches are trimmed |

The first needed the leftovers of one fault to meet a later one, and came in one of the stock audit's runs. Twelve
pauses that aimed at it did not bring it back, so its test forces the order of the two messages. The second needed
a late packet within the 50 ms of a drain between two builds, which no test of one build can have.

## Wrong guesses and false alarms

| Seen | Was |
| --- | --- |
| The undecodable camera looked like the client's fault, since it handed over a frame after a hole | The client goes by picture ids, and those were wrong |
| The silent room looked like a lost handoff link, since the old owner had just been killed | The successor's log had nothing until the new term, and the claim had come with no preparation |
| Packets that no key opened | A vanished person's port, which the kernel gave to another client's new socket. The audit now keeps such ports bound |
| The same, for 1 s after a long outage | The worker finished a handshake that the client had given up during the outage. The client then made a new one |
| A log entry that read `presence`, and then `unknown` | A gateway of 9036f28 has no name for it |
| A second join after 45 s without gateways | The first had committed as the gateways died, was never answered, and timed out |

## The finished version

On a0ea59d, each run once, with the clients' lag under 30 ms:

| Run | Result |
| --- | --- |
| The stock audit: seed 6, and seed 5 with `--hosts` | Passed |
| 36 kills, with 120 people | Passed. The longest gap was 317 ms |
| The runbook's upgrade with the released client, and faults in each mixed state | Passed |
| All store nodes upgraded at once, a rollback, and the upgrade again | Passed |
| 16 of the added plays, beside 549 meetings | All held, but a gateway that was cut off refused two newcomers, with the true reason |
| 120 s without gateways, and a drain | Everybody who wanted to stay did. Two who had asked to leave meanwhile were closed as `GONE` with no feed, so their queued requests were undecided. By reading, the worker hung up on sessions that were still catching up |

In the last run the judge also missed six log entries. Clients had them, and they were trimmed, two minutes old, before a gateway could read them.
Publishers there fall silent once they need signalling, so it says little of gaps after the first minute.

3961099 finishes such a session's feed, and its own test is the proof: the fault depends on who resumes first, and the same seed
passed on 55b8933, which lacks the fix. With the fix, the stock audit passed on hosts (seed 7), and so did the upgrade with the released client.

## The changes to existing tests

Every test, checker and bound that existed before this version was compared with its new form. The bounds that
43123f7, a04a496 and 5c6fb56 loosened are restored. 906984f's 50 ms of slack gave way to the claim's logged time. No test plays a run again.

| Had become looser | Now |
| --- | --- |
| The simulator took a tile that was declared paused as not due, so a worker could hide any gap that way | The report has `paused_tile_s`, which must be 0 in `TestFaults` |
| The gateway's test client skipped every `Waiting` and `TryElsewhere` | In virtual time it fails on them, until the test has caused trouble |
| A CPU quota could stop the idle process together with a busy server, and so excuse it | Such a stop is not discounted |

Looser on purpose: a successor refuses what was due in its first 10 ms ([replays](replays.md)), a room's log may reach
60 MiB, a retried join gets no place in a full queue, and a resume on a second connection may repeat what the first brought.

## Second round: drawn faults

After f93521e the store's engine, the gateway's core, the room replica, takeovers and failure detection were replaced, and roles were added.
A model that wrote none of that checked it. The first round's extra plays were still combinations that somebody had thought of, and were
not kept. This time the faults are drawn, and [the audit](../audit/README.md) has them.

### Judging a draw

A draw can take away the quorum, every worker or every gateway, and whether a lossy one-way cut has done so is not knowable from outside.

| Option | Why not, or why |
| --- | --- |
| Work out what each draw leaves reachable | It would be a second model of the store, as likely to be wrong as the first |
| Judge only safety | A cluster that never recovers would pass |
| Answers and recoveries are due 4 s after the storm (chosen) | Safety, kept calls and the 200 ms of rooms on untouched workers still hold throughout |

That leaves a hole: a system that gives up during any storm passes. So three plays draw a fault on a single node, and get no such allowance.
The judge also had no limit on how long an answer may take, and now has 5 s.

Roles are checked by scripted meetings that judge as they go. Taping them would have needed a second model of the rules for grants. The Go client
stops sending when it is muted, which would hide a worker that does not enforce that, so the muted client's feed is filtered.
A build whose workers ignore mutes was caught in each of four meetings.

For the upgrade a copy of the audit was built with the client of 9036f28, and every node started as that commit. Its plays were:

- the runbook's: all store nodes together, then gateways, then workers, with faults in each mixed state, and half the workers rolled back and forward;
- the same with eight kills of store nodes during the import;
- the first release's runbook, one store node at a time. The first never gets ready. The operator goes back, or empties its disk, or carries on;
- the first release's rollback of all store nodes, and then forward again. The old build waits, and leaves the data alone.

The browser tests of 9036f28, with its SDK, were run against today's `lantern dev`.

### Runs

The machine was shared, with a load average of 16 to 170. Each run is listed. All had a network namespace for each node, but for the browsers' and the mutant's.

| Commit | Seed | Plays | Result |
| --- | --- | --- | --- |
| 072b798 | 11 | All, before storms existed | Void: 30 gaps of 200 to 250 ms, within the clients' lag |
| 072b798 | 21 | 3 storms | Passed |
| db7b11d | 22, 23 | 10 on the store; 6 mixed | Passed, passed |
| db7b11d | 24 | Upgrade by the old runbook | Passed |
| b61249f | 31, 32, 33, 34 | 12 on all servers; 12 on workers and gateways; 5 long; 24 cuts of one node | All passed |
| b61249f | 35, 36, 37 | Upgrade with kills, a rollback and 5 storms; with an emptied disk; the rollback again, to read its logs | All passed |
| b61249f, a237375 | | The released SDK's 8 tests of handoffs, and its 11 others of calls | Passed |
| f6e43da | 41 | 24 on the store | **Broken:** see below |
| f6e43da | 42 | 8 storms and 4 rushes, with 150 people | Passed |
| f4863a7 | 51, 52, 53 | 16 cuts from clients; 24 ailing store nodes; 30 cuts of one node | **Broken, broken,** void: gaps of 200 to 450 ms |
| a237375 | 61, 62 | 6 long; 16 mixed | Passed, passed |
| ff76e2e | 41, 51 | 24 on the store; 36 faults of one node | Passed, passed |
| a7e9817 | 71 | All | Passed |
| a7e9817 | 72 | 16 mixed, with 10 meetings | **Broken:** finding 1 |
| a3e8477 | 81 to 90 | All plays in three parts; 16 storms; four upgrades. The released SDK's handoffs | Eight seeds and the SDK passed. 82 void. 81 **broken:** a hole of one packet in a drain |
| a3e8477 | 91, 92 | 3 long silences each | **Broken** by a false alarm of the judge's, and passed when judged again without it |
| c078cdb | 91, 92 | The same | **Broken, broken:** finding 2 |
| c078cdb | 81 to 88 | As on a3e8477, with two upgrades | 81 and 84 passed. 82 **broken:** finding 3. 83 aborted in the audit's own code. 85 to 88 void |
| 8a6f68c | 83, 73, 72 | 7 on the store; all; 16 mixed | Passed; void; **broken** by gaps of 230 ms, and nothing else |
| 08e02ab | 91 to 94 | 3 long silences each | All passed |
| 08e02ab | 74 | All | Passed |
| 08e02ab | 95 | 3 rushes through a cut | **Broken,** as intended: finding 3 |
| 2122ba6 | 82, 91, 95, 96, 84 | Its 15 plays; 3 long silences; 3 rushes through a cut; 4 storms; the upgrade | All passed. The whole list of plays was not run on this commit |

### What it found

No run lost an acknowledged change, forked an order, handed over an old epoch, reused an index or broke a role. All three findings needed signalling to be cut.

| | Finding | Cause | State |
| --- | --- | --- | --- |
| 1 | 14 people who had been without signalling for 33 s were closed as `GONE` with no feed, so their requests ended undecided | Their `Leave` committed before the new owner had fetched the history. The first round had found the same for sessions that were catching up | Fixed in c078cdb. It is a race that we did not hit again, before or after, so the proof is its own test |
| 2 | When all gateways lost all workers, whole rooms were put out after 30 s, in 4 of 12 cuts | The first workers to be reported were failed before the rest made it a mass loss. Their rooms went to workers that nobody could reach either, and the log did not yet say that the people had media | Fixed in 05326b7. None in 12 cuts since |
| 3 | A join through a gateway that could not hear the room's worker waited for the whole cut, 6.6 s, and was told nothing | Only those who are already in a room try another gateway | Fixed in 4fa1ae9. A play that aims at it fails before, and passes after |

The play that found the second was written to bring back the first, and never did.

### False alarms

The broken runs of seeds 41, 51 and 52 overlapped, in minutes when the load average reached 170.

| Seen | Whose fault | How we know |
| --- | --- | --- |
| Gaps of up to 450 ms in healthy rooms | The machine | Three separate clusters had them in the same seconds, and workers logged standstills of up to 286 ms. The judge excuses only the clients' lag |
| The store served again too late after some storms: 4.6 to 6.4 s in the three that we read | The machine | Loading 14 to 28 MB of rooms took 2 to 4 s, and usually 0.15 s a minute or two earlier. With the clients' lag at 16 ms, 24 such storms passed |
| A publisher ran out of tracks | The load | An unpublish that is refused in an outage must be asked again, as the client's manual says. It now is |
| Three rooms on one worker stopped for 230 ms, in the second run of seed 72 | Probably the machine | Other clusters stalled in the same second, at a load average near 90. That worker logged no standstill, but was killed 140 ms later |
| A hole of one packet in a drain | Probably the audit | It was holding up a publisher's packet in that room at that moment, which is a known false alarm |
| A meeting's webhooks began with a meeting that nobody was in | The judge | A join made the room, and then reached no worker for 30 s |
| A store node died of SIGTERM | The judge | It came 10 and 46 ms after the start, before any handler |

Two things were within the promises, but are worth knowing. A worker that its clients cannot reach costs about 1 s, and once 1.9 s. And
after a restart of most nodes a leader that is still loading hands over to another that is too, until one has finished.

### The changes to existing tests

Every change from f93521e on was read. No scenario that existed then has changed. The checker of indexes, now shared as `tap`, is stricter:
it compares an epoch's lowest index, and not its first.

| Had become looser | Now |
| --- | --- |
| The test of a leader's slow disk bounded only the median wait, and no longer checked that no room moved or that the node could lead again | It bounds p99 and the worst, and checks both |
| The seeded simulation accepted `FULL` for any join | Only at the store's start, or while links are cut |
| The example app's measure of sync forgave a late picture as much as the time since the frame before, so any freeze passed | It forgives 400 ms at most. So it shows pictures no more than 125 ms early or 525 ms late, for nine flashes in ten |

Looser on purpose:

- The seeded simulation excuses a room in a mass silence while no gateway reaches the store, and excuses joins and new transports while anything is strained.
  A change that is asked for meanwhile may stay pending in an outage. Strain is new, so those two loosen no earlier schedule.
- Browsers probe an idle gateway after 1.2 s, and not 1 s.
- The simulator's checker lets a log start again if nobody was ever let into the room. It does not check that the room stood empty for 30 s.
- The test of a worker whose address leads to another watches for 700 ms, and not 1 s. The report is due sooner, and the silence is checked for less long.
- A full disk's test leaves 5 MB free, and nothing scrubs the log any more.
- The test that a killed leader is replaced without a timeout takes the best of ten, which no timeout can pass.
- The generator opens a client's next socket before a takeover, and keeps rooms with media off the machines of crowds. Both shorten
  measured gaps with no change in lantern, so compare builds only under one generator.

### Not covered

Separate machines, power loss and clock steps; new eras, five nodes and several shards; rooms of over about 200 people; full disks; wrong
settings; browsers under drawn faults; and overload by demand, as opposed to starved processes.
