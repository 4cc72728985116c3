# Clocks that drift

## The problem

A shard's clock, each server's copy of it and each room's clock all run on some process's monotonic clock. A successor starts a room's clock from the shard's, so the two must agree at every crash.
No test had let two monotonic clocks part. A model that did so on real processes found [bug 4901](bugs/4901-drifting-clocks-parted.md): at 20 ppm, two machines are 5 s apart after three days.

## Copies of the shard's clock

A reading comes late by an unknown time, so it proves only that a copy is behind. Copies therefore only rose, or sank by 1 ms a second, and a new leader took the furthest of them.

| Option | Verdict |
| --- | --- |
| Let a follower's copy sink as a server's does | A slow disk makes every batch late. The follower would sink by that, and its reports on workers would look stale. A gain of 5 s would also last 83 minutes |
| Take the best reading of the last few seconds | The same, and a jam would set every worker's copy back |
| Let the shard follow its fastest member | One bad machine would lengthen everybody's bills |
| **Each copy is sent to the leader, which says if it was ahead on arrival** | Chosen. No delay can make a copy look ahead, so the word is a proof, and can be acted on at once. It needs no round trip to be measured |

The copies ride on heartbeats and keepalives that were sent already. Several answers may be on their way, so a copy never falls below its last reading.

## A room's clock

| Option | Verdict |
| --- | --- |
| Step it | Timestamps and the estimates of links follow it |
| Log how far it is from the shard's, for the successor to adopt | Not built. It would cover any error at once, but claims are dated by the shard. Bills, replays and removals would each need both clocks, and the error would last as long as the room |
| Slew it by 1% or more | By reading, `bwe` takes a rise in delay of over 1 ms a second for a queue. If the leader's clock were the wrong one, every call in the shard would suffer, and not only those that meet a crash |
| **Slew it by 500 ppm** | Chosen. That covers any crystal, and all that ntpd does |

## What is left

An error that comes faster than 500 ppm takes 33 minutes for each second to go. chrony slews by up to 83,333 ppm unless told otherwise, and the clocks of paused virtual machines can stand still.
