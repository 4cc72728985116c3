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

## With a standby at every hand-over

These three runs are of commit 53080d5d†, on the same kind of machine. **None passed.** None failed a healthy worker or dropped a call, and all 811 [planted gaps](planted-gaps.md) were found.

| | First run | Second | Third | Target |
| --- | --- | --- | --- | --- |
| Stolen; verdict | 5%; void | 2%; void | 0%; failed | |
| The generator's longest lag | 10,700 | 4,667 | 3,410 | |
| Ack p99 outside faults; join p99 | **205; 4,571** | 49; 441 | 42; 296 | 100; 1,000 |
| Gap p99: a worker killed in the rush; afterwards; paused | 112; 124; 278 | 100; 100; 167 | 76; 158; 238 | 500 |
| Two workers killed | 170 | 167 | 122 | 600 |
| Five upgraded | **358** | **234** | **223** | 200 |
| A zone silent during an upgrade | **3,187** | 922 | **1,069** | 1,000 |
| The longest gap of a bystander: before the zone; with it | **785; 13,655** | **267; 8,897** | **234; 3,049** | 200 |

The same fault has a longest gap of 0.6 s with a tenth of the people ([bug 3000](bugs/3000-a-standby-gave-up-on-a-late-answer.md)). So we take what is left for a shortage of CPU.
Workers took 1,560 CPU-seconds in the third run, clients 1,600, gateways 530 and the store 240. With everybody in, the machine is about 80% busy. A lost zone then adds about 20,000 takeovers, as many dials, and more new standbys.

**The generator has no large part to cut.** In a profile with 5,600 people it took 110 µs a second for each. Receiving datagrams was 38% of that, signalling and timers 33%, sending media 17% and resting 3%. System calls were 28% of all.
The upgrade's long gaps hit 380 to 770 people on one worker at once, and the generator's stalls cover them. We took that for one large room, whose people one loop served in turn.

### What a takeover need not compete with

We cut the scenario down to a drain of the largest room and the loss of a zone, and played two builds in turn. The second replaces a hot worker's standbys at a quarter of the pace, holds balance back for 5 s,
and gives a generator a loop for every 400 people of its largest room. The three changes were not timed apart.

| | Before | After |
| --- | --- | --- |
| The generator's lag, p99 | 411, 160, 78 | 52, 39, 32 |
| The drain's longest gap | 181, 201, 217 | 183, 183, 137 |
| The zone's gap p99 | 2,163, 1,389, 1,049 | 1,323, 1,446, 991 |
| The longest gap of a bystander | 5,766, 5,126, 3,418 | 3,350, 2,307, 2,534 |
| The upgrade's longest gap | 4,106, 1,286, 889 | 183, 562, 573 |
| Healthy workers failed | 0, **1**, 0 | 0, 0, 0 |
| The clients' CPU-seconds | 325, 331, 319 | 341, 344, 338 |

The healthy worker was failed on a host that withheld 3%, and is not traced. The upgrade's gaps began just as its pause of a second ended, while people still dialled other gateways.
So drains and balance now pause for 10 s when many workers are lost together [with a gateway or the leader](bugs/3120-a-drain-paused-for-one-crash.md), and for 1 s otherwise. A pause of 5 s after every crash had left two workers that died in turn unbalanced. **That last change has not been played at this size.**

**What stands in the way** is the cost of a person, about 165 µs a second in a worker and 175 in the generator on this machine. A lost zone needs more than the fifth of it that is idle.
