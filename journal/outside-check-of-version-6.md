# Checking the first stages of version 6 from outside

## The problem

Seven parts of the system changed at once, and earlier bugs had lain where two mechanisms meet. A model that wrote none of the code
reviewed each design before it was built, read each changed test, and played each finished stage on real processes, as a user would.
It had four shared cores, so this shows whether answers are right, and says nothing of speed. Each scene was played once unless a count is given.

## Designs

| Design | The worst that reading found |
| --- | --- |
| [Moves by invitation](invitations.md) | Somebody who returns to a room would be dropped as "joined elsewhere". An invitation outlived its seat, a gift lifted a later mute, and a pass worked twice |
| [The roll call](roll-call.md), and a store node's mark | A paused worker brought back a deleted room after a plain power cut. Keys that were kept through a recall reused indexes. A stale mark revived a cluster that a comparison had replaced |
| [Calls that move](moving-calls.md) | A stale token lost packets in silence. Two successors leapt to the same counter. The SDK knows a copy for only 30 s, and never for the app server's packets |
| Limits on who may subscribe | An empty list looked like none, a new stay began public, and the keyframe cache held pictures from before a viewer was allowed |
| [Usage](usage.md) | A crash's estimate could cover a whole outage |
| [Backups](backups.md) | The scheduled backup after a loss replaced the good one. A change for one meeting made a restore skip a saved lock |

## What held

| Stage | Method | Result |
| --- | --- | --- |
| The upgrade from b198e301 | Three people in Chromium on `livekit-client`, with numbered packets and a running recording, went up, back, up again and through `upgrade finish`, among crashes. Twice. Go clients did the same under 1,035 moves | No packet was lost to the upgrade. The recordings' only holes were the changes of recorder, of 0.5 s at most |
| The roll call | Twelve locked rooms with removals, sound and numbered messages. Their shard was founded again, restored, or given a new era, with a drain, restarted gateways, a killed leader, a second power cut or a zombie. Also before `upgrade finish` | Nothing was lost in 18 rounds. The rooms of a worker that was cut off for 7 s lost their locks, as the manual says |
| Marks | With one node dead, cut off or paused, the others crashed 64 times. One came back on an old disk 17 times | Changes went on within 3 s each time, and never from an old disk. None of 5,929 was lost |
| Calls that move | Stops, kills and pauses of gateways, alone and with a worker's crash, a drain, an outage, loss, a new address, 33 s of quiet, or no relay and encryption. Packets were of up to 3 KB, also addressed and from the app's server. Tiles were judged by their colour | No packet came twice, out of order or from the wrong sender. A crash in an outage lost nine, as the manual says |
| The same, with `rtc-node` | Three of them sent numbered packets and a byte stream through 11 faults, with and without relays | All of it arrived, and nobody was seen to leave |
| Moves by invitation | 1,411 moves on two shards under faults, half of them with clocks that were up to 2 s out and stepped. Ends and removals raced with them, into locked and full rooms. Then 833 through an upgrade and a rollback | Nobody was dropped or in two rooms, no cap was passed, and no mute or attribute changed by itself. The old design raised four alarms under wrong clocks |
| Egress | Four kinds at once, through a worker's and the recorder's kill, with paths that lead out of the storage | Each ended with its file and its hole, and nothing was written elsewhere |
| Limits on who may subscribe | One viewer was barred through 15 steps: crashes, new tracks, rejoins and moves | She was never given a track |
| Recordings | MP4, HLS and tracks at once, on a bucket that failed a tenth of all requests or lost their answers. The bucket, ffmpeg and the recorder were stopped and killed, also together | Every missing second was a listed change of recorder |
| Usage | Summaries were compared with a client's own socket through kills, pauses and drains | They were within 1.2% while the store ran |
| Backups | Thirteen kinds of room, with a leader killed in the backup, and a worker and a leader in the restore | As the manual says. Files that were cut were refused |
| Keys with a prefix | 27 calls about other rooms, the workers and the cluster, or for lists | None got or showed anything outside the prefix |
| Grey workers | One room of 14 had 15% loss of its own, on five workers, for 100 s | It moved once, and emptied no further worker |
| All together | A soak of 5,191 acknowledged requests with old and empty disks, and one with zones cut off | No promise was broken |

## What broke

| Bug | Showed as | Now |
| --- | --- | --- |
| [2510](bugs/2200-a-first-try-was-dated-by-a-gateways-clock.md) | A gateway that started in an outage dated a call by its own clock, and the repeat lifted a later lock | Fixed, and played again |
| [2511](bugs/2511-a-late-worker-undid-a-saved-lock.md) | A worker that had missed one roll call answered the next, and deleted a saved lock | Fixed, and played again |
| [2512](bugs/2512-an-outage-was-billed.md) | A crash in an outage billed 1,088 kB for 345 | Fixed at the second try, and played again. It now counts about a second too little for each such crash |
| [2513](backups.md) | A restore into a store with a slow clock skipped 32 of 44 locks and every removal | Fixed, and played again |
| [2514](bugs/2514-two-costs-of-a-gateways-crash.md) | After a crash had lost one packet, her later ones waited about 10 s | Fixed, and played again |
| [2515](bugs/2514-two-costs-of-a-gateways-crash.md) | A gateway's crash in a negotiation is a rejoin | Open |
| [2516](fair-verdict.md) | One stall of the machine made the tests skip a build whose every drain was 260 ms late | Fixed, and played again |
| [2517](bugs/2517-a-data-channel-stood-still-after-three-crashes.md) | A client's reliable packets stopped after three gateways had crashed in a row | Open. It was seen once |
| [2518](invitations.md) | During an upgrade an old worker answered that people were moved, and a lock on a new worker turned them back | Fixed before it landed, and played again |

Three of these, 2511 to 2513, were in their designs' reviews, and the code had dealt with the example and not with its cause. So play each point of a review against the finished code.
Play a fix again too: that of 2512 was right for only one of the finder's two scenes.

## Changed tests

All were read. Defects were planted only in the servers under the fair verdict: a late drain, a spinning loop, a slow takeover and reused blocks.

| Change | Verdict |
| --- | --- |
| The tests of version 4's gates were deleted | As strict: the gates have gone too |
| The checker's connections, the epoch's leap, the store's excuse for stalls, LiveKit's crashes and moves, short Opus frames, a room's share of a gateway | Stricter |
| Restores, added shards, wrong clocks, the audit's worn keys and routes, a stalled successor, a stream's opening padding, layouts | As strict |
| The queue of timed tests | It drops none. It hid skipped subtests, and gave the forwarding loops two cores. Both were mended |
| The simulator's excuses for a relay's crash and for a first handshake | Wider than their reasons, and then narrowed |
| The fair verdict | Quiet, it caught all four defects. Under noise it caught only the reused blocks for certain, which is bug 2516. It then caught the other three in 6 of 6 runs, and blamed the sound build in none |
| Moves | As strict for what is still promised. **Two promises went with their tests:** a mover's old seat is no longer held, and two full rooms cannot swap people |
| TURN credentials after a removal | **A weaker claim** than the marked test's, which no relay could meet: they work for 15 minutes more |
| A client with a request leaves a frozen gateway | **A looser limit,** 1.5 s for 0.6 s. It is the price of [the cure for jams](jams.md) |

Some things that ship are no longer played. The seeded schedules of eras and meetings run with no roll call, and `internal/cluster` turns marks off, so only their own tests and the audit have them.
No test of real processes has a gateway crash behind a balancer that does not retry.

## Alarms that were no new bugs

- After 6 s of 10% loss a LiveKit viewer's tiles stuttered or stood for up to 31 s, in 3 of 5 calls, and in the one on b198e301. The estimate stayed at one value meanwhile, so it may be bug 1761. After that bug's fix, they still stood for up to 3 s at a time in one more call.
- At 15% loss some tiles stood for a whole run of 40 s, on b198e301 too.
- A page that published 60 new cameras lost its tiles. The test page had left each old canvas running. With one canvas, 75 passed.
- Just after a power cut, a page once had no statistics for two voices, though their frames were played without a gap. Their slots were probably rolling.

## Not tried

Firefox and the Go SDK on moved calls; regions and detours; WHIP and WHEP; multipart uploads, which were only read; added shards; logs that are set aside; jams; paced drains; the meeting page.
