# The last check: every promise against a record

## The problem

Galleries, older browsers, call summaries, breakouts and encryption were built at once, and takeovers were changed again. Each was tested only by its author.
A model that wrote none of them tried each on real processes, listed what the brief and the manual promise, and had the final code's record judged against that list.

The [audit](../audit/README.md) already made such a record, but its cameras send only about 150 kbit/s. It now has `--hd`, with which they send 500 and 1,700 kbit/s.

## What is promised, and what checks it

The names in the middle column are the audit's checks. They judge every message and datagram that its clients sent and got.

| Promise | In the audit's record | Beyond that |
| --- | --- | --- |
| An acknowledged change survives crashes and the loss of a store minority. A refused one never commits, and a repeat acts once | `P1 durable`, `P1 refusal`, `P1 once`, `P1 state` | The probes `answers soak` and `store soak` |
| Everybody sees one order without gaps | `P2 feed`, `P2 events`, `history` | `client chaos` |
| One owner at a time, and nothing of an old epoch after a newer one | `P3 gate`, `epochs`, `standbys` | |
| No key and packet index twice | `P4 index` | `media held-indexes` |
| Sequence numbers keep rising | `P5 sequence`, `P5 clocks` | `media held-indexes` |
| Media returns within 2 s of a crash, a drain costs under 200 ms and no packet, and other rooms notice nothing | `P6 recovery`, `P6 drain`, `seamless`, `P6 bystander` | |
| Without a quorum media flows, and changes are refused | `P7 media`, `P7 outage` | |
| Nothing is played twice, or out of order | `media`, `P5 clocks` | |
| Nobody loses a call, and people get in | `call kept`, `available`, `servers up` | |
| Grants, removals, locks and secrets hold | `roles`, `secrets` | `api storm` |
| Webhooks come at least once, and in order | `webhooks` | |
| A shard is added under calls, and saved rooms and keyed answers last | `--growth` | Probes 608 to 615 |
| No server follows another store, and a restore undoes no more than it lost | Nothing | Probes 600 to 606 |
| A cluster upgrades from c2244db under calls | Nothing | `TestRunbookUpgradeFromTheLastRelease` |
| The new features' promises, and those to browsers and LiveKit's clients | Nothing | The next table |

Nothing here checks the brief's scale, an outage of over 40 s, power loss, relays' own faults, WHIP and WHEP, or recordings. Their authors' tests do, and [the earlier check](outside-check-of-growth.md) tried the last two.

## What was tried from outside

Browsers were Chromium 156 and Firefox ESR 153, against `lantern dev`. All of this ran on three busy cores, so it says little about speed.

| Feature | Method | Result |
| --- | --- | --- |
| Moves, promotion and chat | 24 Go clients were moved among four rooms on two shards as soon as a roster had them, while drawn servers were killed, paused and drained | [One move of 1,012 was lost](bugs/861-a-repeated-join-missed-its-move.md). After the fix, 2,218 moves, 952 changes of visibility and the webhooks of 432 messages were all right |
| The same in browsers | Through a kill, a drain and a paused gateway, into a full room, and with bad input | Held |
| Galleries | 49 tiles of known shades and six known tones. Slots were added just before a kill, and in a drain, a pause and a store outage. Loopback was captured | No wrong tile or voice, and no index twice in 400,000 packets. [In the outage six tiles were dark with no word](bugs/840-silent-tiles-and-uncounted-loss.md). Tones could not be measured in Firefox |
| New peer connections | 56 senders in Chromium were rebuilt again and again | [About one in 300 never sent again](bugs/873-a-collected-transformer.md). After the fix all 560 did |
| Encryption | A Go client with the key counted frames that were not authentic, while three kinds of browser published again, changed keys in faults and made new transports | None of 9,000. Wrong and missing keys were reported as the guide says |
| Older browsers | Three imitations in one call, through mutes, kills, drains and a restart of the store | Held |
| Summaries | An uplink and a downlink were each cut for 1.2 s, beside mutes, paging, handoffs and moves | Causes and lengths were right. [A dead connection's loss was not counted](bugs/840-silent-tiles-and-uncounted-loss.md) |
| A Firefox page that goes away | Closed, closed with its window, or navigated, in ESR 140 and 153, with no fault and in a kill, a drain and an outage | All 24 left the roster, within 0.5 s or as the outage ended |
| LiveKit's room service and browser client | Each call but `UpdateRoomMetadata`, with bad input too, and numbered data through a kill, a drain, a pause and an outage | Held. All 903 packets came once and in order |
| Replays | Video that a cut-off owner had forwarded was replayed to its successor, in virtual time | [It was forwarded again](bugs/870-replays-during-a-fetch.md), since video that was being fetched was exempt from one test. That is fixed |
| A kill timer for frozen gateways | Run as the first process of a container | Linux ignores that signal there. The timer was removed |
| Quicker verdicts | 100 stops of 40 to 55 ms on workers with calls | No room moved |

## Tests and checkers that were changed

| Change | Verdict |
| --- | --- |
| The plane's tests give their cores a fixed order (a3f63ca3†) | At first looser: with the real run loop broken, four old tests failed and no new one did. Mended in 9ed221bf†, and then as strict |
| The test of stolen time (8f186211†) | At first looser: a threshold of 1% passed. Mended in 35d350a2† |
| The media tests' viewer drops unnamed SSRCs (12b9f8c9†) | At first looser. Mended in 1d95b0ab† |
| The audit lets a newcomer's keys wait 3 s in a mass cut (3f5bc578†) | At first wider than its reason. Narrowed in 8eba2b5c†, and now a stated limit |
| Seven more excuses in the audit (144417bd†, 8eba2b5c†, 05558ebe†, 450d1ab1†, ae00dc32†) | Accepted on reading, and not by breaking the product. Each excuses more than before, but only with evidence in the record |
| The simulcast test that demanded a repeated instant (8a74779e†) | Stricter |
| Simulated cameras key each layer alone, and their pacer turns to a new worker with its oldest packet (12f1ef30†, 306e54da†) | A lighter workload. Compare builds only on the same simulator |
| The browser tests of galleries and summaries bear stalls (7c32ac0e†) | At first looser: they let a handoff be counted twice, or cost a handshake. Mended in 7132d0b0† |
| The new benchmark `recovery-real.yaml` went from 3,000 people to 2,000 after a void run (85e3ca6d†) | **Lighter.** That run's 90 bystanders with gaps are unexplained |
| A standby stalls at three instants (550b6c20†), and the tests of archives and grants follow the new features (828621de†) | Accepted on reading |
| The browser test of rolled slots counts takeovers (619f8b54†), and the simulator reads added shards (155bdd89†) | Accepted on reading |
| Earlier, and unchecked until now: the window of pings (442d7323†, 6b722374†), two mutants' edits (8f03ee57†), the growth audit's silence clock, and the example's merged tests | Accepted on reading. The example's tests that went were those of its deleted recorder |
| Earlier: the recording rig repeats a call after a 503 (873ee322†) | Accepted, though it would now hide a brief false 503 anywhere in those tests |
| Earlier: LiveKit's test clients send no data while reconnecting, and Node's keeps a low bitrate | Accepted. A skipped number still fails the count, and the manual names both faults of those SDKs |

Of the four places where `docs/promises.md` had been loosened, the repeated instant was refused, and the code has been fixed. Evictions through linked gateways and a screen's 2.5 s break no rule of the design.
The retired key's refusal does break one, since a refused join may yet commit. It stands as a stated limit.

## What the check got wrong

- It twice took half of a gallery's tiles for the wrong person's. The browser had only converted their colours. Among those false alarms, one dark tile of 49 nearly went unseen, and that was the real bug.
- It again ran too many rigs at once. [Two probes failed](probes.md#the-probes-of-bugs-1-to-99-on-84afafbb), and once a healthy worker was failed. That overload was the cause is inferred.

## The late runs

On 81cf0f75†, the four tests of the upgrade from c2244db passed, and `answers soak`, `store soak`, `client chaos`, `api storm` and `media held-indexes` were right, each at its only run.
So were 16 of the 19 probes of bugs 600 to 624. The three under `links` gave no verdict: we first made them share one build folder, and then allowed too little time. All 19 had been right on fd733442†.

## The last check, on 658def15†

Five audits ran side by side from a fresh clone, once each, on three to eight cores of their own. **Four passed, and one did not.**

| `bin/audit` | Seed | People in all | Packet indexes | Verdict |
| --- | --- | --- | --- | --- |
| With a fresh seed | 892002422 | 809 | 6.9 million | **Broken:** [two people on a healthy worker each lost one tile for 550 ms](bugs/876-two-tiles-froze-on-a-healthy-worker.md). Every other check held |
| With the seed of [bug 705](bugs/705-the-audits-runs-and-open-finds.md) | 3423056270 | 742 | 7.7 million | Passed |
| `--hosts` | 2778635583 | 1,179 | 8.9 million | Passed |
| `--hd --people 60` | 2576162940 | 678 | 7.4 million | Passed |
| `--growth` | 189894479 | | | Passed |

From that clone `go run ./cmd/lantern dev` started its cluster and served the page, and so did a binary from `go install`, outside the checkout. The README's other command, `make test`, was not run in this check.
