# Version 7, and the first search of its fixes

## Closing version 6

Commit 614bbe3f was released while more work on version 6 lay beside it. That work had compared its new formats with version 6, so the release would have misread them. We first read the changes of `proto`, and moved renewed keys and scalable tracks to version 7.

Reading the schemas found only half of it. Models that ran both builds side by side found the rest:

| Bug | What the release misread | Why the schemas did not show it |
| --- | --- | --- |
| 4340 | The requests of a backup | An encoding changed, and no field did |
| 4341 | A confirmation in an ICE username | It grew from 4 digits to 10 under the same flag |
| 4342 | A count of bytes that replaces the last | Its gate was a row of version 6 |
| 4343 | A recording's files | A manifest has no cluster version |

The gates of version 6 are deleted, with the code that let a gateway or an owner of version 5 take part. That took a letter for each recipient out of LiveKit's outbox. The allowances for version 5's store nodes went in the third round, but for what reads old stamps.
`format-5-version-6.zip` and `meetings/614bbe3f.zip` were written by the release's own programs.

## The search

Three models tested the unreleased work, and four others each tried to break a group of fixes. They found 36 bugs, which are those from 4300 to 4348 and from 4500 on. Several were caused by the fixes: 4540, 4542, 4544 and 4545 in sound, and 4560 in bills.

One checked a record of 53,871 acknowledged requests through 208 faults, and found none lost, doubled or forked. In 172 faults under media it found no index used twice and no older epoch delivered. That was before the fixes.

The promises that the unreleased work added are those of the changelog's first section.

## Changed tests

Two models that wrote none of the changes read each changed fault test. They planted defects only for the first two rows. The changes that are not listed are as strict or stricter.

| Change | What it now accepts |
| --- | --- |
| The seeded sleeper ([4391](bugs/4391-a-sleeper-outlasted-the-log.md)) | A rejoin after a long sleep behind a connection that a real gateway would have closed. P2 allows that. The excuse has since been removed |
| The mutant `written-off` | It breaks two rules at once. A unit test catches the first alone |
| The simulator's tap | The offer of a fresh SSRC on one that its client has left, after a crash in an outage and before her resume. That is [open bug 4481](bugs/4481-a-route-goes-on-a-left-ssrc.md) |
| The change-over to cells | Two minutes for a room's return. A test of placement holds the bug that this could hide |
| The simulator's requests | A change whose gateway was killed may stay pending, as P1 says |
| Random roll calls | None restores any longer with a dead owner and a live standby that lags |
| Restored removals | The case of a later log with a slow clock has no successor |
| The store's harnesses | A node's start is tried again while its lock or port is taken |
| The data channel's seeds | They play other schedules, which now repeat |
| A long outage under a data channel | An acknowledgement every 5 minutes, where all had to come within 170 s. It is stricter on loss |
| A recording's live playlist | If there is a hole, only its least length is checked |
| A first murmur after a crash | It may take the slot of a talker who is not logged as steady |
| A handed-back log in the fixtures | It is not replayed without its snapshot, which differs on purpose |

## Leads that nobody has followed

- With each sync at 250 ms, a leader's loss refuses changes for up to a second, and a zone's loss costs up to 3.6 s of media.
- After empty disks, one of six rooms with a live owner lacked one of its two people 10 s later.
- When 30 workers were killed together on three busy cores, 36 of 108 people lacked video for over 2 s.
- With CI and eight other jobs on one machine, four tests failed once each. One kill cost `rtc-node` 2.3 s of picture, which may be `keyframeTimeout`. A worker with a narrow link got nine rooms where eight fit. A cell's hint was wrong, probably since its 250 ms ran out. The run of a lost zone was void, since its generator stalled.

The other leads of this search were [followed in the third round](#leads-that-were-settled). That search did not play drains in a WHIP handshake, faults of a webhook's endpoint, or most of the runbook.

## The second round of fixes

These followed 4a37e7cd, and are the bugs from 4600 to 4742 and the older ones that they name. Three other models tested them on real processes, and their nine finds were fixed or narrowed.

### Changed tests

Another model checked each of these, mostly by reading. It was never the one that wrote the change.

| Change | What it now accepts or asks |
| --- | --- |
| `owner/qualities_test.go` | **Looser:** good news of somebody whose quality was unknown may wait. Two new cases forbid other waits |
| P1's checker ([1030](bugs/1030-a-join-that-was-given-up.md)) | **Looser:** a replaced session may join again if its replacement was withdrawn |
| The checker of eras | **Looser:** a call's refusal may be logged before a log's first meeting |
| An overtaken packet ([4702](bugs/4702-an-overtaken-packet-counted-as-wrong.md)) | **Looser:** it is `late_media`, which the controls may discount, and no longer `wrong_media` |
| The simulator's last reads ([4700](bugs/4700-a-run-that-was-cut-short-left-no-report.md)) | **Looser:** its budget binds only until the record is closed |
| The simulated publisher ([4205](bugs/4205-false-alarms-of-the-simulator.md)) | It sends less behind a thin uplink |
| The seeded gateway and worker ([4391](bugs/4391-a-sleeper-outlasted-the-log.md)) | They have the real timeouts, so no request is over 15 s late on an open connection |
| The checker of removals ([4721](bugs/4721-the-checker-could-not-order-one-commit.md)) | It orders a removal and a join by position |
| The tap, the path control and stalls of a core ([4481](bugs/4481-a-route-goes-on-a-left-ssrc.md), [4202](bugs/4202-excuses-wider-than-the-promises.md)) | They excuse less |
| LiveKit's gaps, repeats, folded updates and bots (2660, 2663, 4045, 4133, 4522, 4740) | Their simulated clients, gateways and owners do what the fixes rely on. The test of the owner's copies of datagrams went with those |
| Placement's tests of standbys, terms, cells, mass losses and stolen time | They follow the new rules. Crossed loans get 40 s, where they had 80 to 120. The transcripts in `store/lead` were not read line by line |
| Two tests of old disks in `store/lead` | They start from another basis |
| The gateway's grid and flow, three tests of standbys, and the mutant `post-routes` | They are as strict or stricter |

A further model checked these later, and planted defects where the table names one.

| Change | Planted defect | Verdict |
| --- | --- | --- |
| The socket's test of small events. Its bound for a crowd was guessed at 256 KiB, and is 512 | Selections are not counted; they are not merged | Stricter than the marked test. Both fail, at over three times the bound |
| The seeded gateway's lists, the era in heartbeats, the record of posted routes, and LiveKit's fake wire | None | As strict. The wire now keeps bytes that it used to drop |
| `FuzzOutput` | An event is left out | It fails. As strict |
| End-to-end cases in place of bug 1012's marked test | A restored list is believed | They fail. Stricter |
| The test of bug 320 compares real ids | Ids are not lifted | It fails |
| The tests of a standby after a meeting's end | The end drops the standby | Rightly reversed, but **the test of placement passed,** since another was named within its 3 s. It now demands the same one |
| The test that wanted no estimate of a bill | None | Rightly reversed, by reading |
| A row of `TestTheLaterRecordWins` | A sound shard's settings are replaced | It fails. The old outcome keeps a row, for old disks |
| How far a successor works out its packets' places | It never stops; it stops at a hidden leaver too | The first fails. **The second passed,** and has a case now |
| The tests that replaced those of the forced collection | No postponement; no bound on it; no end to it | Each fails |
| A bound on the probes' rate, in place of 800 ms | They are 20 times as dense; they wait 4 s | Both fail. **Looser** in time, at 4 s, but these people have no media to get back |
| The simulator's sooner verdict | A worker does not get its host's evidence | It fails. No rule changed |
| Logs are decoded outside the lock, and `first_frame` counts fewer people | None | As strict. `first_frame` is a figure, and no verdict reads it |

Many new tests ran 20 to 300 times, and not 1,000.

### More leads that nobody has followed

- A claim that goes to a dead standby may count as a second crash.
- A gateway that one room overloads may never shed.
- LiveKit's tokens can grow by 30 KB, and a mass resume of its clients could spend the sockets' budget.
- In one run, 3 of 3,000 readers who had been cut off were told within 20 s that the log no longer reached back. It did not repeat.
- In [the runs on separate machines](where-the-time-goes.md), one kill had a median gap of 500 ms, and one loop stood still for 100 ms while it took nine drained rooms. Neither was traced.

## The third round of fixes

These followed 3064c14f, and are the bugs from 4800 to 4921 and the older ones that they name.

Three models searched 3064c14f on real processes: one the core, one the clients, and one the operator's tools. They made 15 finds, of which 13 were distinct. Most were wrong bills, wrong clocks, and moves of LiveKit's clients.
The first checked 13 runs with up to three faults at once, about 1,000 sessions and over 5 million frames. It found no acknowledged message lost or doubled, no webhook out of order, and no epoch that went back. That was before the fixes.

Four other models then tried to break the fixes, and made 15 more finds. The fixes had caused four of those: two came from [4760](bugs/4760-a-cell-whose-network-is-full-collapses.md), one from [4882](bugs/4882-a-pending-end-left-the-outage-unbilled.md) and one from [4130](bugs/4130-a-browser-with-no-gateway-stayed-dark.md). What is still open is in the [known issues](../docs/known-issues.md).

### What no tester has tried

- No tester has tried the repairs of 3162, 4190, 4804 to 4806, 4823, 4841, 4843, 4844, 4868 and 4920, or the second repairs of 2230 and 4883.
- Testers only read those of 4121, 4124, 4820, 4821, 4860 to 4862 and 4864.
- The tester of the store did not play 4347, 4724, 4884, the scene of 4880, or the slewing of a room's clock.
- The threshold of load at which a jam refuses joins has not been shown on real processes. The runs of bug 4760 had a lower one.

Many new tests ran 20 times or fewer, and the new browser tests one to eight times. Few fixes were timed against the old code.

### Changed tests

"Yes" means that a model that did not write the change checked it, mostly by reading.

| Change | Checked |
| --- | --- |
| **Looser:** the audit excuses the packets of a handshake that never ended ([4902](bugs/4902-the-audit-opened-packets-with-keys-that-she-never-had.md)) | Yes. It found two holes, which were closed |
| **Looser:** P1's checker lets a withdrawal reinstate a session that had timed out in the same meeting ([1030](bugs/1030-a-join-that-was-given-up.md)) | Yes |
| **Looser:** stolen time can leave two more kinds of miss unjudged ([4921](bugs/4921-stolen-time-that-the-controls-missed.md)) | Yes |
| **Easier:** killed store nodes keep their marks, unless the test cuts their power ([4202](bugs/4202-excuses-wider-than-the-promises.md)) | Yes |
| Which seeded schedules skip the roll call, and the 5 s that the billing test of two crashes keeps ([4203](bugs/4203-tests-that-were-eased.md)) | **No** |
| The audit counts a recovery from the gateways' return ([4920](bugs/4920-a-back-off-outlasts-the-gateways-return.md)) | **No** |
| The tests of screens, codecs and VP8's base index, and the narrower excuse for a left SSRC ([4481](bugs/4481-a-route-goes-on-a-left-ssrc.md)) | Yes, but for the new parameters of `offerOnALeftSSRC`. The widths of a cut page are judged only on a quiet machine |
| The browser tests' blocked ports, and the Go client's count of a standby's checks | Yes |
| The chart's two marked tests were replaced, and the test of a stream in an outage is stricter | Yes |
| LiveKit's simulated client answers no pings while it holds a packet back, and the tests of bug 4521 play Android | Yes |
| The exchanges of LiveKit's end-to-end tests end with a sleep of 1 ms | Yes |
| The summaries of a hand-back that began no era, and the tests of bugs 2230 and 4347 | Yes |
| The test of bug 4120 has more cases, a test of receipts dropped version 5's claimant, `restartAfter` counts an outage from the last commit, and the model `rejoin.pml` changed | **No** |
| Placement's test fleet leaves rooms with nobody lost out of a report, as gateways do | **No** |
| `TestPanel` looks for two parts of the page's settings, where it compared them all | **No** |
| `TestADistantEncoderIsSentNothingOnceItIsDone` shares its steps with a new test | **No** |

`TestRandomSchedulesOfEras` still skips the roll call from a run's first new era, since its checker cannot follow a replaced log.

### Leads that were settled

| Lead | Outcome |
| --- | --- |
| A drain as the store reboots, and hung disks | Both were reproduced, and are open: [4886](bugs/4886-a-drain-in-a-reboot-costs-new-keys.md) and [4885](bugs/4885-hung-disks-are-refused-late.md) |
| A successor's history and its memory | Fixed: [4884](bugs/4884-a-successor-fetched-history-it-had-no-room-for.md) |
| An app's clock in a restore; bills across two terms, and stale silent owners | Fixed: [4883](bugs/4883-wrong-clocks-in-a-restore.md) and [4880](bugs/4880-a-second-term-billed-the-outage.md) |
| A revived meeting's bills, and a second withdrawal | Narrowed: [4881](bugs/4881-old-disks-billed-a-session-again.md) and [1030](bugs/1030-a-join-that-was-given-up.md) |
| Frames played twice, sound that goes back, and VP9 in S2T1 | Fixed: [4840](bugs/4840-a-tile-played-frames-twice.md), [4841](bugs/4841-an-echo-had-no-tag.md) and [4843](bugs/4843-vp9-in-several-streams.md) |
| A takeover by a drained worker | No bug. In the model it stands by for at most 0.6 s after it is empty |
| An idle slot at a third crash | No bug. It takes a new SSRC and loses nothing |
| `rtc-node` gave up a resume | It did not repeat in 12 stops, after the fix of [4521](bugs/4521-a-rejoin-after-a-stop-repeated-packets.md) |
| The Go SDK drops its first packet | No server can prevent that: [4869](bugs/4869-the-go-sdk-drops-its-first-packet.md) |
| Browsers against two standbys | Testers found [4803](bugs/4803-no-standby-after-a-skipped-epoch.md) and [4805](bugs/4805-a-detour-by-the-second-standby-was-cut.md), which are fixed |

### New leads

- After a crash, a resent frame sometimes keeps its picture id with a timestamp up to one frame later. Once an audio timestamp went back 160 ticks across a restore and a drain.
- With one store node down and the leader's syncs at 800 ms, changes were once refused for 3 s.
- Once a dispatch stayed `running` with no bot 10 s after a crash with no gateways. Its bot's place is probably kept for 5 minutes.
- The soak of tallies raises many alarms after power cuts and restores. The likely cause, which is unproved, is that its judge reads epochs from webhook ids, which are now lifted.
- By reading, old disks could restart a stopped stream, and a capture that ends in a storage outage cannot resume until the storage returns.
- Once `rtc-node` lost its track and ignored a move, after a rejoin during a move.
- Once a Firefox tile froze for 4.3 s after a narrowed link and a crash in an outage. Once a drain to a worker that far clients could not reach took 61 s to stop.
- Poor clients on several workers with a load of 0.2 or more may still count as a jam.
- An oversized packet and a file at a resume delayed data by 3 to 13 s, against 1 to 3 s on the last release.
- Valid Twirp bodies count against the 16 MiB of unauthenticated connections while they are read.
- Under a load of 100 to 240 on 32 cores, two tests failed once, and neither was traced. The GStreamer publisher of `TestAViewerFollowsTheScreenAndTheTalkerWithNoGateway` went silent, and six reruns passed. `TestGrowingMeetingsAreRefusedBeforeTheyFillTheDisks` timed out on starved nodes.
- On loaded cores, a browser's recovery from a crash at the end of a store outage once took 6.6 s, where 5.5 are allowed ([4130](bugs/4130-a-browser-with-no-gateway-stayed-dark.md)).
- The mutant "a candidate waits for distant votes" survived one run of the unit mutants.
