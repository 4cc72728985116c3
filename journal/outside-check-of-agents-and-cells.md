# Checking agents, cells, parity and the last fixes from outside

## The problem

Seven new mechanisms landed within an hour, and several earlier fixes had been tried only by their authors. A model that wrote none of the product
reviewed each design, read each changed test, and played each stage on real processes. It had three shared cores, so this says whether answers are right, and nothing of speed.
Each scene was played once unless a count is given.

## The method

A cluster runs in three network namespaces, one for each zone. Each round starts two to four faults at random, a second or so apart, and then cures them.
The faults are those of [regions](regions.md), [marks](store-marks.md), [backups](backups.md) and [deadlines](deadlines.md), with old and empty disks, bad routes, grey workers and stalls. Meanwhile these are judged:

| What clients and the app do | What must hold |
| --- | --- |
| Numbered messages | Each acknowledged one is read once and in order, and no refused one |
| Rising numbers in the metadata of live and saved rooms, with deletions | A read has the last acknowledged value, or an undecided one |
| Removed people and strangers knock all the time | None gets in |
| Frames carry a checksum, their number and their reference | Each is whole, later than the last, and decodable |
| A tap opens every RTP packet | No index protects two |

The frames' numbers found bug 2815, which checks of packets cannot see: each SSRC by itself was in order.

## Designs

| Design | The worst that reading found |
| --- | --- |
| [Copying a pass](copy-and-never-merge.md) | A reload in a breakout shed an attribute that the class had set |
| [Acknowledging commits](acknowledging-commits.md) | A refused note stopped the channel for good, and giving a gap up lost her last packet in silence |
| [Agents](agents.md) | A frozen gateway had a healthy bot replaced |
| [Cells](cells.md) | A cell that had lost its workers borrowed none, and the first shard no longer heard every worker before it finished an upgrade |
| [Parity](parity.md) | A lost parity packet on the uplink was a hole that nobody could fill |
| VP9 and AV1 | A successor changed the codec in the middle of its takeover |
| [Routes in the media](routes-in-the-media.md) | An owner sent none while a gateway still held her dead connection. That was built as designed, and became bug 2816 |

## What held

| Stage | Method |
| --- | --- |
| Pairs and triples of faults | 89 rounds, 25 of them with 25 ms between zones, and 20 with a backup or a restore in nearly each |
| The upgrade from b198e301 | 20 rounds in which each restart took either build by chance, and then `upgrade finish` |
| The cure for jams | 14 rounds with 648 people, on links of three times the quiet rate. Each had a stall of a second and a real failure |
| Cells | 24 rounds on four shards, with whole cells killed, frozen or drained. No gap passed 1 s. A shard was also added and restored under cells |
| Moves | 4,601 moves and 4,245 changes of grants on two shards, against a model of the manual, most of them under faults with clocks up to 8 s out |
| Acknowledged packets | Chromium and Firefox through about 35 mixes of gateways' crashes, with up to 8% loss. The commit before lost six or seven of each sender's in an outage. Bug 2660 did not show in Firefox 140, in 15 crashes at 8% loss |
| Agents | 18 mixes. There was one bot at a time, and a lost one was replaced within 4.3 s |
| VP9 and parity | 60 rounds with Go clients, up to 220 ms away with 1.5% loss, and with crashes at changes of codec |
| VP9 and AV1 in browsers | 23 steps, half of them encrypted with Firefox at 2% loss. A recorder, a WHEP player, LiveKit's client and the SDK of b198e301 came and went, also during a crash. Each watcher whose start was timed had a picture within 1 s |
| Sending no silence | Five kinds of quiet microphone through nine faults. No frame of a first word was lost |
| Bugs 1012 and 1288 | Restores beside an added shard made no twin. Twelve logs were set aside among crashes, half of them with clocks set back, and none was lost |
| Bug 2218 | Three people in an encrypted call muted and unmuted around 27 faults and moves |
| WHIP's handshakes | 11 mixes of faults between the answer and the handshake |

## What broke

| Bug | Showed as | Now |
| --- | --- | --- |
| [2810](bugs/2810-a-slow-shard-barred-fresh-tokens.md) | A shard that was 300 ms slow barred tokens from after a removal | Fixed at the second try, and played again |
| [2811](bugs/2811-used-settings-passed-for-new.md) | A restore over old disks left six of six locked rooms open, and called them newer | Fixed, and played again |
| [2812, 2813](bugs/2812-a-surviving-gateway-ended-calls.md) | After the loss of every disk and worker, calls ended only if their gateways had survived. Some were told that their room had ended | Fixed, and played again |
| [2814](agents.md) | `lantern dev` answered `/agent` with 404 | Fixed, and played again |
| [2815](bugs/2815-a-late-confirmation-repeated-frames.md) | Viewers got frames twice at a change of SSRC | Fixed in two steps, and played again |
| [2816](routes-in-the-media.md) | A second crash darkened people whose TCP was dropped while their gateways lived | Fixed, and played again |
| 2817 | With no gateway, a crash within 10 s after a store outage darkens its people | Open, and a stated limit of P6 |
| [1660](bugs/1660-a-sender-that-skips-numbers.md) | A sender that skipped numbers under an inheriting owner lost 8.4 s | Fixed, and played again |

Bug 2810 lay between two earlier fixes, whose probes each had one wrong thing: a slow shard, or tokens in whole seconds. Bug 2814 was the first thing that a user met, and no test used the URL that `lantern dev` prints.

## After the last fixes

At 5ebf0d3d the soak of the ledger kept every promise, and so did the model of moves. In 14 rounds with 1,423 packets rebuilt from parity, no client was handed an older epoch or a damaged frame.
A few commits earlier, 18 more rounds of all the faults held with VP9, loss and distance.

## Changed tests

All were read, and no defect was planted.

| Change | Verdict |
| --- | --- |
| The data channels' rig, and the freezes of a bot | Stricter |
| The audit's launcher, its routes, parity and guests; the large fleet's model; the SDK's turn to a relay; short Opus samples | As strict. A standstill of any core now makes a missed limit void, which is never a pass |
| Moves | As strict for what is still promised. A breakout can no longer lift the class's mute for good |
| A gateway that hears nobody | It advises where it evicted. LiveKit's clients still left such a gateway within 5 s |
| The crowd of LiveKit's clients became a scenario | Smaller in CI, with 20 people for 100. It had also lost the kill of a relay, which is back |
| A chunk that has waited two minutes is acknowledged | **A weaker promise,** which the manual states. It is the price of [bug 2663](bugs/2663-a-long-outage-ended-firefoxs-call.md) |
| Two restored shards | As strict. The case that is no longer played is a limit of P1: a room that was made within one heartbeat before the loss is not handed back |
| The checkers learn VP9 | As strict for VP8. They do not compare a frame's codec with its payload type |

## Alarms that were no bugs

- Firefox lost its call at 5% loss. The rig dropped packets as they left, so sending failed, and Firefox gave its socket up. Drop them where they arrive.
- Two of four WHIP encoders never connected when no worker ran for 8 s. Pion gives its checks up after 1.4 s.
- A worker that lost a quarter of its packets kept its rooms for 17 s. They had been moved for the same reason just before, which [placement](../docs/placement.md) does once in five minutes.

## Not tried

Parity with mutes or in browsers; thumbnails; a relay's search at its public address; cells beside b198e301; the grid of requests, which needs 1,000 clients on a gateway.
