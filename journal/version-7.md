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

The gates of version 6 are deleted, with the code that let a gateway or an owner of version 5 take part. That took a letter for each recipient out of LiveKit's outbox. Some allowances for version 5's store nodes remain in `store/member`.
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

**The store and time**

- A drain whose claim commits just as all store nodes reboot ended as `released`, with new keys for everybody. It was seen once.
- If most disks hang, changes stay pending for 5.2 s before any is refused, where P7 says a second.
- With each sync at 250 ms, a leader's loss refuses changes for up to a second, and a zone's loss costs up to 3.6 s of media.
- `retention.fetch` takes history with no look at the worker's memory. Successors passed 85% of their limit, and no hard limit was played.
- By reading, a crash can give a room to a worker that an operator has drained (`pairedWorker`).
- After empty disks, one of six rooms with a live owner lacked one of its two people 10 s later.
- When 30 workers were killed together on three busy cores, 36 of 108 people lacked video for over 2 s.
- With CI and eight other jobs on one machine, four tests failed once each. One kill cost `rtc-node` 2.3 s of picture, which may be `keyframeTimeout`. A worker with a narrow link got nine rooms where eight fit. A cell's hint was wrong, probably since its 250 ms ran out. The run of a lost zone was void, since its generator stalled.

**Restores and bills**

- An app's clock that is ahead may give a backup's removal a later cutoff than a readmission after the loss.
- Once in nine runs, a frozen leader committed and lost its term, the standby's readings were refused, and bills were 18 and 21% high.
- A meeting that bug 4562 revives probably bills its people twice.

**Media and recordings**

- With 8% loss and no fault, a tile played up to 11 frames twice, about nine times in 1.5 million. It seems to restart from a cached keyframe.
- After a crash, another track's fetched sound can have a timestamp 20 to 40 ms back in a talker slot.
- VP9 by WHIP in the mode S2T1 plays only keyframes, and its file is corrupt with no hole listed.

**LiveKit's clients**

- `rtc-node` gave up a resume 2 s after a plain stop of its gateway under load, and lost five packets. It did not repeat in 12 such stops on a busy machine. A successor now [holds her packets back](bugs/4521-a-rejoin-after-a-stop-repeated-packets.md) meanwhile, so a rejoin should be given those that she is owed.
- The Go SDK with one connection drops what it sends in the first 50 ms after its join. [No server can prevent that](bugs/4869-the-go-sdk-drops-its-first-packet.md).

**Not played:** wrong clocks, TURN, drains in a WHIP handshake, faults of a webhook's endpoint, and most of the runbook.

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

- A stale entry in a header's list of silent owners could bill too little.
- A withdrawal reinstates only the last session that was replaced, and goes back no further.
- A claim that goes to a dead standby may count as a second crash.
- A gateway that one room overloads may never shed.
- LiveKit's tokens can grow by 30 KB, and a mass resume of its clients could spend the sockets' budget.
- In one run, 3 of 3,000 readers who had been cut off were told within 20 s that the log no longer reached back. It did not repeat.
- By reading, an idle slot is past its reach at a room's third crash.
- In [the runs on separate machines](where-the-time-goes.md), one kill had a median gap of 500 ms, and one loop stood still for 100 ms while it took nine drained rooms. Neither was traced.
- No tester ran browsers against two standbys. Only the SDK's own tests do.
