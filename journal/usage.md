# Counting bytes through crashes

## The problem

Summaries counted no bytes, so only minutes could be billed. The aim was each person's bytes both ways, within 1% across takeovers, and never twice.
Tallies reached the log up to 2 minutes apart, so a crash could take a fifth of a ten-minute stay. A meeting's end also dropped all but about 100 summaries.

## Options

| Option | Writes in a stay of 10 minutes | Verdict |
| --- | --- | --- |
| Log whenever 1% is unlogged | About 210, by arithmetic: every 2 s for 200 s, and then ever more rarely | It costs as much for a steady stream as for a restless one, and each crash loses up to 1% in the same direction |
| Tell the standby the counts every 200 ms | None | It adds packets for every room, all the time, and a standby may be missing |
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

## Short stays miss the 1%

Two `rtc-node` clients stayed for 22 s, through one crash. Against their own counts, twelve figures from three runs were between 11% low and 3% high, and ten of them were low.
In the one run that we traced, a sender's rate rose by half in the last 2 s before the crash, after the last entry. So the bound in the manual holds, but it is 1% only for stays of several minutes. The successor could do better by counting the packet indexes that it finds used since the last entry. That is not built.
