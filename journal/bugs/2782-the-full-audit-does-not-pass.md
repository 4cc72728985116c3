# 2780 and 2782. The full audit does not pass

Both are open, and have no marked test. All runs were on 32 cores, two or three audits at a time. `bin/audit --growth` passed, with and without `--hosts`.

## 2780. One finding whose text was lost

At a4b3f754, seed 19447950 was broken about 315 s in. The output was cut off, so we know only the time. A storm had just restarted all store nodes and three workers, and the next play killed a worker while every gateway was paused.

Six imitations of that sequence with 40 people passed. Two more runs of the seed broke nothing, but their host was starved, and both were void for two bystanders' gaps of 216 to 227 ms. The next step is to play the seed on a quiet machine, and keep its record.

## 2782. Packets that never came, and video that stays away

At 3103acc3, seed 2051078375 broke two checks that had held at a4b3f754. The rest of its output was cut off.

| Check | Findings |
| --- | --- |
| `P3 gate` | 56 video packets were handed to the application, and did not come on the wire in their epoch |
| `P6 recovery` | Five people had no usable video for 2.1 to 9.6 s after their worker had failed |

Workers began to send parity packets between those commits. The judge counts those, but rebuilds nothing from them. So it may take a rebuilt packet for one that never came, and every frame that depends on it for unusable.
That is a guess. A client that rebuilt a packet from two epochs would look the same, and would break P3. The next step is to give the judge its own recovery from parity, within one epoch.
