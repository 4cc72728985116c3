# Counting bytes through crashes

## The problem

Summaries counted no bytes, so only minutes could be billed. The aim was each person's bytes both ways, within 1% across takeovers, and never twice.
Tallies reached the log up to 2 minutes apart, so a crash could take a fifth of a ten-minute stay. A meeting's end also dropped all but about 100 summaries.

## Options

| Option | Writes in a stay of 10 minutes | Verdict |
| --- | --- | --- |
| Log whenever 1% is unlogged | About 210, by arithmetic: every 2 s for 200 s, and then ever more rarely | It costs as much for a steady stream as for a restless one, and each crash loses up to 1% in the same direction |
| Tell the standby the counts every 200 ms | None | It adds packets for every room, all the time, and a standby may be missing. [Taken up later](#readings), beside the forecast |
| Take the client's RTCP counts after a crash | None | The payer would write the bill, and receivers report no bytes |
| Log a count and a rate, and log again when the forecast misses by 0.4% | 23 for a steady camera, 108 for a viewer who changes layers every 3 s | Chosen. Errors go both ways, and calm streams cost little |

The figures are from `TestASessionOfTenMinutesIsCountedWithinOnePercentThroughCrashes`, which plays 1,000 stays of each kind with two crashes. The worst camera was 0.55% out, and the worst viewer 0.69%.
The worst talker who falls silent now and then was over 1% out, by 18 kB in 1.7 MB, when a crash came just after she had stopped. A room logs at most every 2 s, so no scheme that uses only the log sees that.

A room's tallies share one entry, so at most 20,000 entries a second are added for 40,000 rooms, or a tenth of the changes. People without media add none. That was not measured on a large cluster.

## What went wrong first

- **The estimate was the successor's to make.** A model that reviewed the design showed that a worker which dies at the start of an hour's outage would then be billed for the hour, and that two crashes could cover the same time.
  The estimate is now part of replaying the claim. It ends when the old owner was last heard, and clears the rates. A drain needs none, and one that fails is followed by a crash's claim.
- **"Last heard" was the new leader's word** ([2512](bugs/2512-an-outage-was-billed.md)).
- **Loops told the owner only every 4 kB.** Each owner then lost that remainder, which was 14% of a thin stream of 100 kB on real processes. They now also tell it when they note that the client was heard, every 100 ms. The same test then missed by 0 to 2%, or 2 kB at most.
- **The least error worth a write was 20 kB.** That left a talker 3.6% out. It is 4 kB now, which cost a steady camera 5 more writes.
- A LiveKit client with two peer connections receives as a hidden participant, which its app is never told of. Those bytes are counted as hers.

## Short stays missed the 1%

Two `rtc-node` clients stayed for 22 s, through one crash. Against their own counts, twelve figures from three runs were between 11% low and 3% high, and ten of them were low.
In the one run that we traced, a sender's rate rose by half in the last 2 s before the crash, after the last entry. So the bound in the manual holds, but it is 1% only for stays of several minutes.

## Readings

A stay of 22 s allows an error of 220 ms of its stream, so something outside the worker must know the count to well within that.

| Option | Verdict |
| --- | --- |
| Count the packet indexes that the successor finds used | It gives packets and no sizes, where padding has 30 bytes and video 1,200. Toward a viewer only her own reports show the old owner's last index |
| Log at every miss of 0.4%, with no pause of 2 s | By arithmetic about 100 entries for each newcomer with a camera, or about 170,000 a second at 5,000 joins a second. That doubles the store's load at its peak |
| Tell the store's leader outside the log, and have the claim carry the counts | It needs no standby. But it loses them with the leader, as when a zone goes, and makes the commit of a takeover larger |
| Ride on the UDP heartbeats | No packet is added, but observers are not successors, so the counts would need a second journey |
| **Send the standby each person's whole count, by UDP** | Chosen. The standby is in another zone, is nearly always the successor, and hears through a store outage |

The first table's objection was the packets. But one datagram carries all the rooms that a worker has with one standby, so a worker sends at most 40 a second to each, or more if they are full.
Only rooms with media are read at each heartbeat. A count is sent when it has grown by 0.25%, which is at every heartbeat for 10 s and once a second after 7 minutes.

A reading is a whole count, and the tally that logs it replaces the sum. So nothing is added across owners, and nothing can count twice. The forecast stays for when the standby is lost too, or has yet to be named, as in the first second after a takeover.

| Stays | Worst error |
| --- | --- |
| `rtc-node`, 22 s with a crash, before | 11% low, 3% high |
| The same, with a viewer who stops watching a second before the crash, 4 runs of 2 people. A client's count is taken less 1.5 kB for each handshake | 0.31% low, 0.04% high |
| The Go client, 100 kB through a drain and a crash, 3 runs | 0.26% low |
| Virtual time, 20 s, with a rate that leaps tenfold at random, 83 seeds for each of five faults | 0.64% |

**What the review found.** A model that had not written the design saw that a reading could be older than the last tally, and so lower the count, and that an owner which is cut off goes on sending readings after the claim. Both kinds are now refused.
An owner therefore also sends a reading after each tally. With stays of 15 s and two crashes, one seed of the first 83 was 1.03% low, which is two frames of 40 ms at the higher rate. That is the bound of 25 ms for each crash, and no design can keep a crash from taking the frame in hand. The test of two crashes has stays of 20 s.

## Running totals

Four bugs ([4070](bugs/4070-a-rate-depended-on-how-often-it-was-counted.md) to [4073](bugs/4073-a-drain-lost-bytes.md)) had one shape: the bill depended on how its owner ended.
From version 7 a tally has the session's total, and not its increase. Replay puts that in place of the last. We had meant it to take the larger, but a reading can lower an estimate.

| The owner | Is taken to have run until |
| --- | --- |
| Died, or fell silent | The leader last heard it, however many rounds later the claim comes |
| Was cut off from the leader, but runs | The verdict |
| Is heard, but unreachable | The claim |
| Gave the room up, as in a failed drain or a panic | The release |
| Handed the room back | The claim |
| Has not been heard since a store outage | The start of that outage, or the date of a later heartbeat ([4880](bugs/4880-a-second-term-billed-the-outage.md)) |
| Was never heard by the node that leads now | The time that an earlier leader left in the header, or else the last commit before this one's term ([4560](bugs/4560-a-dead-worker-was-billed-on.md)) |

The other figures of a tally stay increases. As totals they would repeat the device, the paths and the freezes in every entry.

**What it costs the store.** The number of writes is the same: 23, 108 and 66 for the three stays above. One person's tally grows from 44 bytes to 46.
At the peak's 600,000 people that is 0.05 to 0.2 MB/s more, by arithmetic, and 0.6 MB/s if every room logs everybody as often as it may.
The first form repeated the time at which the count began and had a flag, took 55 bytes, and broke the limit of `TestACalmCallsTalliesAreASmallPartOfItsLog`.
