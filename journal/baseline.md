# The baseline

Commit **48e3c00** is the first on which `crash-storm.yaml`, `zombie.yaml` and `drain.yaml` were all seen
to exit 0. Later versions are measured against it. Every run is listed, on a virtual machine with 32
AMD EPYC cores, with all processes on loopback. Times are in milliseconds.

| `crash-storm` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Exit status | 1: one bystander waited 243 ms for a first picture | 0 | 0 |
| People on the killed worker | 2,160 | 2,091 | 2,025 |
| Gap p50 / p99 | 178 / 337 | 168 / 217 | 135 / 204 |
| Audio gap p99 | 166 | 128 | 109 |
| From the kill to the claim | 24 | 13 | 20 |
| Bystanders' gap p99 | 140 | 129 | 98 |
| Join p50 / p99 | 43 / 238 | 40 / 165 | 38 / 146 |
| Packets per CPU-second | 75,700 | 78,300 | 77,000 |

In three more runs the host withheld 20 to 227 CPU-seconds from the machine. Two were void and one
had 56 `bystander_hit`; their gap p99 was 309, 353 and 383.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `zombie`: gap p99 | 356 | 335 | 358 |
| `drain`: longest gap, 80 ms round trips included | 103 | 103 | 102 |

Both exited 0 every time, and `drain` delivered every packet.

## What stood between the first run and this commit

- **The claim came 50 ms after a kill**, with a commit that takes 4. Linux frees a process's pages
  before it closes its sockets, and the closed socket is the news. Putting the heap on huge pages took
  it from 47-57 ms to 13-24.
- **Bystanders waited up to 600 ms for a keyframe** in rooms that spanned loops. One request a tick
  passed between loops, and a patient viewer's used it up before an urgent one's.
- The miss in run 1 was a room's new loop starting with no cached keyframe. The next commit cured it.

## Beside commit 658def15†

The baseline and 658def15† took three turns each at `scenarios/crash-storm.yaml`, which is the same file in both, on 32 cores. Each ran under its own simulator, so **the simulators and their clients differ.** We did not try the baseline's servers under the newer one.
**The host starved the machine, and all six runs were void,** so they compare nothing. They were not repeated.

| Build, in the order played | CPU-seconds withheld, in a run of | Stolen | The generator's lag, p99 | Gap p99 | What broke |
| --- | --- | --- | --- | --- | --- |
| 48e3c00 | 1,068 in 77 s | | 1,442 | 45,482 | 3,722 `bystander_hit`, 3 `needless_move`, `slow_recovery` and more |
| 658def15† | 367 in 31 s | 36% | 120 | 314 | 828 `bystander_hit`, 784 `unexplained_gap`, 3 `slow_first_picture`, 21,810 `refused_with_quorum` |
| 48e3c00 | 1,019 in 88 s | | 950 | 30,802 | 3,993 `bystander_hit`, 2 `needless_move`, `slow_recovery` and more |
| 658def15† | 439 in 32 s | 41% | 310 | 1,933 | 2,495 `bystander_hit`, 3,944 `unexplained_gap`, 206 `slow_first_picture`, 22,057 `refused_with_quorum` |
| 48e3c00 | 687 in 72 s | | 423 | 10,781 | 3,994 `bystander_hit`, 1 `needless_move`, `slow_recovery` and more |
| 658def15† | 259 in 31 s | 26% | 79 | 475 | 40 `bystander_hit`, 12,610 `refused_with_quorum` |

Only the end of the baseline's output was kept, and it prints no stolen share. The newer build refused joins as too busy, so it carried only 3,696, 4,015 and 4,731 of the 6,000 people.

On a quiet machine just before, [658def15† had a gap p99 of 150, 145 and 137](crash-milliseconds.md#the-final-figures), and 76,000 to 80,000 packets for each CPU-second.
The baseline's 337, 217 and 204 above are from another machine, day and simulator, so the difference is only a hint.
