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
