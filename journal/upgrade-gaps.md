# Where an upgrade's gaps come from

`real-upgrade.yaml` had failed once for a gap of 201 ms, and once with 30 slow drains. We expected to find the time in the drain. A throwaway build printed every gap of 90 ms or more with its distance from
its room's move, each pass of a loop that took over 15 ms, and the bytes that a drain relayed.

## The drain itself adds almost nothing

These are the gaps of one run of 9f26f971 on 32 idle cores. Two more runs looked the same.

| Gaps of | 90 to 110 ms | 110 to 130 | 130 to 150 | 150 to 175 | More |
| --- | --- | --- | --- | --- | --- |
| Across the room's own move | 39 | 133 | 121 | 0 | 0 |
| In the 1.5 s after it | 196 | 459 | 206 | 8 | 1 |
| At any other time | 2,792 | 6,252 | 2,520 | 49 | 1 |

- **A room runs on its successor 9 to 11 ms after the claim,** at the median of some 150 moves, and after 48 ms at most. No gap across a move reached 150 ms in those three runs.
- **Everybody has gaps of about 134 ms with no fault.** That is the time for which a paced publisher's keyframe holds up its layer, and viewers who change layers ask for some 290 a second. So 66 ms of the 200 are left for all else.
- **The longest gaps are in rooms that stay, on a worker that is taking rooms in.** Such a worker has two cores, which its loops keep about 70% busy. Its passes then last 22 to 26 ms, several in a row, in some of which it sends little.
  No garbage collection was logged just after those. We suspect that loading rooms takes the loops' cores, and have not shown it.

| Build and machine | Exit 0 | Gap p99 | Join p99 |
| --- | --- | --- | --- |
| 9f26f971 with the printing, 32 idle cores | 3 of 3 | 165, 141, 140 | 2,056, 1,356, 1,303 |
| bdf64a1e† and 702's bounded reading, on 18 cores beside two audits | **2 of 3:** 36 slow drains, of which the one shown was in a room that was not moving | 157, 205, 168 | 1,006, 698, 696 |
| The same, with the printing | 2 of 2 | 144, 144 | 698, 698 |

**Nothing here gave the scenario more slack.** A quicker handoff would not. The next things to try are shorter or rarer keyframes, and loading rooms at a lower priority than the loops have.

## The relay lasts one round trip

In `real-all-hands.yaml`, 1,500 people with HD video are 80 ms away. Their drain relayed 18 MB to them in 120 ms, two thirds of it in the first 40, and then next to nothing. The gap p99 was 142 ms, and 101 for audio. That is one run, on loopback.

The successor could send straight to a pair that has just answered its standby, as it does after a crash, and relay nothing. We did not build that: a pair that had died meanwhile would lose a round trip of sound, where a drain now loses none.
Between machines those 18 MB would take about 150 ms at 1 Gbit/s, which has not been tried.
