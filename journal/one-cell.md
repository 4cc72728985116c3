# One whole cell, and ten thin ones, on one machine

**The question.** Does a cell of 60,000 people keep its promises through every fault, before we borrow machines for ten? The scenarios are `one-cell.yaml` and `thin-cells.yaml` in `scenarios/bench`. About 2% of the people have media.
Servers and clients shared a virtual machine with 32 AMD EPYC cores. **No run has passed.** None lost or reordered a change, reused an index or dropped a call, as far as its output was kept: the start of two reports was cut off. Times are in milliseconds.

## One cell, at 66eba3e3

| | First run | Second | Third | Target |
| --- | --- | --- | --- | --- |
| The machine, on average: busy; stolen | 77%; 1% | 76%; 0% | 76%; 0% | |
| Links from gateways to workers | | 183 | 188 | 300 |
| Ack p99 outside faults | | 30 | 32 | 100 |
| Join p99, with a warm-up of 3,000 a second and a rush of 500 | | 290 | 318 | 1,000 |
| Gap p99: a worker killed in the rush; afterwards; paused | 146; 139; 245 | 75; 119; 267 | 50; 132; 284 | 500 |
| Two workers killed | 205 | 231 | 166 | 600 |
| Five upgraded | **258** | 120 | 54 | 200 |
| A zone silent during an upgrade | **3,391** | **2,556** | **3,219** | 1,000 |
| Bystanders with a gap of 200 or more | **Some** | **994** | **1,202** | 0 |
| Healthy workers failed | 0 | 0 | **1**, as `unreachable` in the warm-up, which is not traced | 0 |

- Workers took 1,710 to 1,730 CPU-seconds in 180 s, gateways 575, the store 270 and the clients 1,600. With everybody in, that leaves a takeover too few cores: the generator ran up to 1.1 s late, and the bystanders' examples all name its stalls. The run cannot tell those from the servers' own.
- The zone's gaps were lantern's. They repeated with 4,200 people, and led to bugs [2750](bugs/2750-a-zone-lost-during-a-drain.md) and [2751](bugs/2751-moves-behind-a-silent-gateway.md).

## On a starved host

With the [request grid](request-grid.md) and the first of those fixes, the host withheld 10 to 18% of the machine's time. So these three runs say nothing of either change.

| | Stolen | Result |
| --- | --- | --- |
| Ten thin cells, 20,255 people | 13% | Void. For 130 s every fault's gap p99 was under 200, and no bystander's gap over 136. Then the generator ran up to 7 s late, and gaps reached 31 s. Clients gave up on their own cells' gateways, which left 1,200 links in place of 180 |
| One cell | 10% | Void. 4,480 joins were refused as `FULL`, and gaps reached 25 s |
| One cell, with each server held to four threads | 18% | Failed, with 50 packets of audio that came 3 s late or so. Whether a server or the generator held them is not known |

**A client that has left its cell stays away.** The simulator's clients know every gateway, so trouble scatters them for good. That is why the manual has a client know its cell's URL alone.
