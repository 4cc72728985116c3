# What the fixes since 024a566 cost

024a566 and a969de8 ran in turns, three times each, on 32 cores that did nothing else. Every run is here, in order.

| Path | Measure | 024a566 | With the fixes |
| --- | --- | --- | --- |
| Takeover | Gap, p99, ms | 168, 139, 167 | 195, 161, 175 |
| | Audio gap, p99, ms | 119, 108, 110 | 132, 122, 128 |
| | People on the killed worker, on average | 2,350 | 3,400 |
| Commit | Ack p99 with those kills, ms | 25, 21, 24 | 27, 25, 29 |
| | Ack p99 at 200,000 changes a second, ms | 26.1, 25.7, 24.7 | 26.2, 26.3, 26.2 |
| Packet | Thousands for each CPU-second | 177, 170, 157 | 149, 182, 154 |

The kills are the first six of `scenarios/bench/recovery-light-kill.yaml`, the peak is `BenchmarkPeak` in `internal/store`, and the packets are `scenarios/shape-meetings.yaml`.

The takeovers are not like for like. That scenario kills each of two workers every few seconds, so a restarted one is probably taken for a [crash loop](bugs/055-crash-loop-is-fed.md), and gets no rooms for balance.
Each kill hits 45% more people, which was [bug 262](bugs/262-crash-records-heap-rooms.md). The packet path's ranges overlap, though its worst run is 5% below the old build's worst.

## At c3bddc3

The same method, but the peak ran for 24 s and not 80. The old build's first kills had 2% of the CPU stolen.

| Path | Measure | 024a566 | With the fixes |
| --- | --- | --- | --- |
| Takeover | Gap, p99, ms | 161, 138, 151 | 167, 154, 162 |
| | People on the killed worker, on average | 2,360 | 2,740 |
| Commit | Ack p99 with those kills, ms | 31, 21, 22 | 30, 24, 28 |
| | Ack p99 at 200,000 changes a second, ms | 27.4, 25.6, 23.6 | 24.7, 24.9, 31.9 |
| Packet | Thousands for each CPU-second | 158, 181, 191 | 179, 170, 182 |

Each takeover was 6 to 16 ms slower than the run before it, and a kill still hits 16% more people. The other ranges overlap. The peak's 31.9 ms was not traced.

## At dcf1765

As at c3bddc3. The second run with the fixes had 1.4% of the CPU stolen during its kills, and no other more than 0.5%.

| Path | Measure | 024a566 | With the fixes |
| --- | --- | --- | --- |
| Takeover | Gap, p99, ms | 168, 142, 146 | 177, 178, 166 |
| | People on the killed worker, on average | 2,360 | 2,760 |
| Commit | Ack p99 with those kills, ms | 27, 23, 22 | 26, 33, 27 |
| | Ack p99 at 200,000 changes a second, ms | 29.0, 28.6, 26.3 | 26.4, 27.5, 29.8 |
| Packet | Thousands for each CPU-second | 165, 155, 164 | 162, 163, 148 |

Each takeover was 8 to 36 ms slower than the run before it, with 17% more people hit. The other ranges overlap, though the packet path's worst run is 4% below the old build's worst.

## At 7b60415

As at c3bddc3. During the kills, 0.2, 2.4 and 0.4% of the CPU was stolen from the old build, and 0.1, 2.9 and 1.9% from the new.

| Path | Measure | 024a566 | With the fixes |
| --- | --- | --- | --- |
| Takeover | Gap, p99, ms | 167, 186, 155 | 163, 204, 201 |
| | People on the killed worker, on average | 2,370 | 2,690 |
| Commit | Ack p99 with those kills, ms | 24, 27, 25 | 23, 33, 30 |
| | Ack p99 at 200,000 changes a second, ms | 26.2, 26.7, 25.2 | 30.7, 26.0, 39.7 |
| Packet | Thousands for each CPU-second | 166, 161, 164 | 155, 157, 152 |

The packet path is 6% slower at the median, and this time the ranges do not overlap. Neither that nor the peak's 39.7 ms was traced. The second run of kills with the fixes failed its scenario, for one bystander's gap.

## At 7388b81

As at c3bddc3, with under 1% of the CPU stolen in the kills. Every run passed its scenarios.

| Path | Measure | 024a566 | With the fixes |
| --- | --- | --- | --- |
| Takeover | Gap, p99, ms | 156, 157, 146 | 182, 159, 175 |
| | People on the killed worker, on average | 2,370 | 2,720 |
| Commit | Ack p99 with those kills, ms | 24, 21, 21 | 28, 23, 27 |
| | Ack p99 at 200,000 changes a second, ms | 26.2, 24.9, 27.9 | 26.6, 25.9, 35.3 |
| Packet | Thousands for each CPU-second | 190, 173, 152 | 170, 159, 165 |

Each takeover was 2 to 29 ms slower than the run before it, with 15% more people hit. The packet path is 4% slower at the median, within the old build's range. The peak's 35.3 ms was not traced.

## At d490eff

As at c3bddc3. Every run passed its scenarios. We did not note how many people the kills hit.

| Path | Measure | 024a566 | With the fixes |
| --- | --- | --- | --- |
| Takeover | Gap, p99, ms | 143, 158, 151 | 166, 163, 164 |
| Commit | Ack p99 with those kills, ms | 24, 25, 24 | 24, 26, 25 |
| | Ack p99 at 200,000 changes a second, ms | 25.9, 27.5, 24.8 | 24.4, 24.2, 38.3 |
| Packet | Thousands for each CPU-second | 177, 171, 168 | 183, 171, 165 |

Takeovers are 13 ms slower at the median, and the ranges do not overlap. In this table and the four before it, the peak's worst run is our third. That is always the last of six on one disk, so the order may be the cause. We did not swap it to see.

## Bugs 600 to 624, against c2244db

c2244db and 29a5c61e ran in turns, three times each, on 32 cores. The simulator of 29a5c61e drove both, through `--servers`. The kills were cut to five, and the peak to 16 s.
The host withheld about 2% of the CPU in the old build's first turn, and next to none in the others.

| Path | Measure | c2244db | With the fixes |
| --- | --- | --- | --- |
| Takeover, `light` media | Gap p99, ms | 219, 191, 155 | 185, 147, 163 |
| Takeover, `real-storm` | Gap p50, ms | 505, 476, 486 | 480, 484, 507 |
| | Gap p99, ms | 10,453, 614, 606 | 598, 604, 1,389 |
| | Verdict | Failed, failed, passed | Three passes |
| Commit | Ack p99 at 200,000 changes a second, ms | 28.2, 25.5, 26.2 | 25.4, 24.0, 24.0 |
| Packet | Thousands for each CPU-second, `shape-meetings` | 150, 159, 179 | 175, 179, 181 |
| | The same in `real-storm` | 89, 95, 113 | 99, 98, 96 |

No cost shows in time, and we claim no gain: the machine grew quicker from turn to turn, and nothing here touched the cause of paused tiles.
Two things were not traced. One is the run with a p99 of 1,389 ms. The other is that `real-storm` forwarded about 5% fewer packets with the fixes, 602,000 to 610,000 a second against 631,000 to 645,000.
It does not seem to be a loss of quality: 115 such people with no fault got 29,329 and 29,075 packets a second, in one run each.
One more pair of full runs on another machine gave 610,000 and 589,000, with 3,100 and 3,024 people who had media, since that number depends on where rooms land.
In that pair c2244db passed, and **the build with the fixes failed,** with 2,160 tile-seconds paused before the fault. So that bug is still there. Signalling took 5 to 10% more packets in both pairs, probably for the reports of quality.

The fixes do cost code. The store, the room and the gateway were meant to shrink, and grew by about 1,350 lines without tests. Late eras, voting on shards and the code for old programs went.
Saved rooms, the ids of stores and disks, the list of shards and the checks of space came, and are larger.

## Bugs 1000 to 1801

Each pair of commits ran in turns, three times each, on 32 cores. Each cell has the gap p99 of every run, in milliseconds. A run passed unless the cell says otherwise.

| Scenario | Before | | After | |
| --- | --- | --- | --- | --- |
| `real-storm` | e52f985b | 404, 387, 386 | 8a5a4215 | 382, 381, 396 |
| | e52f985b | 425; 604 and 608, void | 06db8db0 | 5,161, 903 and 12,681, all void |
| | e52f985b | 422, 377, 408 | 06db8db0 | 398, 402; 11,862, void |
| | 06db8db0 | 455, 392, 384 | 13df8812 | 413, 377, 384 |
| | fd35d3a8 | 1,733, void; 391, 380 | 44429554 | 388, 394; 466, void |
| `full-fleet-kill` | e52f985b | 149, 340, 234 | 06db8db0 | 318; 1,733, failed; 204 |
| | 06db8db0 | 293, 407, 201 | 0904ea7c | 292; 573, failed; 293 |
| | fd35d3a8 | 165; 434, failed; 132 | 44429554 | 197, 282; 304, failed |
| `lost-media-path` | 06db8db0 | 1,664, 1,712, 1,656 | 0904ea7c | 778, 781, 776 |
| | fd35d3a8 | 856, 878, 858 | 44429554 | 811, 859, 823 |

No cost shows in the valid runs of `real-storm`. In its last pair, workers forwarded 79, 90 and 90 thousand packets for each CPU-second before, and 90, 86 and 82 after. The lowest of each is its void run.
The host withheld 175 to 348 CPU-seconds in the void runs of 06db8db0, and three of those four dropped calls. The one run of e52f985b with as much withheld did far better.
When we [starved both on purpose](bugs/1090-calls-dropped-on-a-starved-host.md), under another scenario, they did alike. The failures of `full-fleet-kill` are [bug 1131](bugs/1131-a-rush-of-new-rooms.md).
