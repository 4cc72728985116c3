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
