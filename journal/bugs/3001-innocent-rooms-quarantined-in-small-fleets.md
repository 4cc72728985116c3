# 3001. Innocent rooms were quarantined in small fleets

**Found by** `TestUnluckyRoomsNeverWait`, which failed after an unrelated change of standbys. It kills the busiest worker 30 times, and had passed by luck: with a few rooms more, 13 of 32 such fleets of three to six workers quarantined a room. The design allows one in 33.

**Cause.** A room's odds of meeting a death were taken to be the share of all rooms that it hit. But a takeover makes its successors the busiest. Of three workers, a room met the next death with odds of 0.4 at first, and 0.5 to 0.7 after a few. Over ten deaths that is a factor of ten or more.

| Tried | Fleets of 32 with an innocent room in quarantine |
| --- | --- |
| Odds of at least the share of the last death's rooms that are hit again | 4, but a guilty room among 30 workers was no longer found |
| Suspects get their standbys last; by size alone; in a random order | 14; 6; 8 |
| Odds 1.25 times as high in a fleet of under eight | 4 |
| **1.5 times** | **0,** and guilty rooms are found as soon as their tests require |

**Test.** The same one, with two more fleets.
