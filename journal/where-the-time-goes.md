# Where the main job's time goes, on separate machines

## The questions

One cell and its clients fill a machine of 32 cores, so [those runs](one-cell.md) cannot tell a server's delay from the load generator's. These questions need more machines.

1. **Does one cell keep its promises when each server has cores to spare, and the network is real?** About 30 small machines answer it, and show how many the whole fleet needs.
2. **Do ten cells behave as one does, with 600,000 people and 5,000 joins a second?** Only the whole of it has ten shards that borrow from each other, and sixty gateways with links to all of them.
3. **Which phase of a crash is furthest from its limit, and who is last?** The report now has each successor's phases for this.
4. **Are a cell's bystanders spared once [a collection no longer stops the loops](bugs/3270-a-postponed-collection-stops-the-loops.md)?** On one machine the generator's own stalls hide that.
5. **Who is still last in one cell, and does each fix of a tail show there?** Only separate machines have the bursts that a network drops. One cell of 35 machines answers it, and the whole fleet follows only if a cell passes.
6. **What gives way first when one cell is pushed** with more people, more media, large rooms with media, slow disks, or two faults together?
7. **Do the hosts withhold time because a core that has halted is slow to wake?** Twelve small machines answer it in a minute, with and without a task of the lowest priority that keeps each core awake.

## Method

The whole fleet is `scenarios/fleet-cells.yaml`, on 350 virtual machines with AMD EPYC cores and an MTU of 1,500. Store nodes had 30 machines of 3 cores, gateways 60 of 4, workers 120 of 5, and clients 140 of 5.
One cell is `scenarios/bench/one-cell.yaml`, on a tenth of each. About 2% of the people had light media, which made 1.7 million packets a second. For the others, a gap ends with the new owner's first SRTP or SRTCP.

**These machines have no network card.** Their packets pass a tunnel in software, which uses their own cores, carries about 100,000 a second, and drops what does not fit a queue of 2,000. Their hosts also withheld 5 to 7% of the median machine's time, and 55% of the worst one's.
Each machine read the kernel's counters every 50 ms. "Computing" is the time of lantern's processes in user space. "Sending" is their time in the kernel, and all other busy time, which is the tunnel's.

**The limit** is what these machines could do at best.

- The quickest round trip between two of them is 2 ms, and a disk's sync takes 1. So a kill can be noticed, claimed and nominated in 6 ms.
- A silent worker adds the [70 ms that we wait](quick-verdicts.md), which is a choice.
- Each person who moves needs a nomination and a first packet. A machine had about 60,000 packets a second to spare, so each takes 33 µs. A room cannot be split, so the largest room sets this term. For a zone it is an even share of the 79 machines that are left.
- A change needs four round trips and a sync. A join needs about nine round trips, two syncs and 5 ms of computing.

## The whole fleet, at 03e561a1†

The run had 600,100 people in 40,000 rooms, 5,000 joins a second for a minute, and then 210,000 changes a second. **It failed.** No change was lost or reordered, no index was used twice, and no old epoch was delivered.
Times are milliseconds from the fault. In the three phases, "a / b / c" is when half of the successors' machines had finished, when 90% had, and when the last had. With eight machines the last two are the same.

| | The busiest worker is killed | The largest room's worker is paused | Twelve workers are killed | A zone is paused during an upgrade |
| --- | --- | --- | --- | --- |
| People; machines that took them | 3,348; 8 | 2,640; 8 | 22,403; 54 | 183,207; 79 |
| **The gap: p50 / p99 / longest** | **87 / 292 / 554** | **439 / 924 / 1,146** | **88 / 768 / 5,904** | **584 / 2,589 / 12,016** |
| The limit for the last person; the target for p99 | 57; 500 | 127; 500 | 57; 600 | 153; 1,000 |
| The claim has committed | 22 / 22 / 22 | 315 / 316 / 316 | 28 / 37 / 37 | 379 / 790 / 790 |
| Everybody is nominated | 88 / 309 / 309 | 347 / 569 / 569 | 154 / 1,029 / 5,816 | 1,094 / 4,158 / 8,660 |
| Everybody has a first packet | 88 / 309 / 309 | 347 / 1,146 / 1,146 | 220 / 1,122 / 5,904 | 1,945 / 4,369 / 8,660 |
| Those machines until the 90%: computing | 12% | 15% | 18% | 19% |
| Sending | 34% | 36% | 40% | 46% |
| On disk; the store's machines on disk | 0; 6% | 0; 6% | 0; 6% | 0; 3% |
| Withheld by their hosts | 15% | 5% | 7% | 7% |
| Waiting | 38% | 44% | 35% | 28% |
| Packets that they dropped meanwhile | 1,132 | 4,034 | 28,675 | 1,341,867 |
| Why the last were last | More work: one machine got a room of 1,500, and passed 120,000 packets a second | The same, and its first flight was dropped. Nothing repeated that for up to 750 ms | A few people on three machines, two of them half idle, were nominated after 3 to 6 s | More work and drops: the last machine took 4,732 people, twice its share, and dropped 33,803 packets |

The waiting was for the verdict until the claim, and then for the tunnel's one thread, while other cores were idle.

| Single requests | Count | p50 | p99 | The limit | The target for p99 |
| --- | --- | --- | --- | --- | --- |
| A change, outside faults | 22.9 million | 43 | 226 | 9 | 100 |
| A join | 748,578 | 83 | 670 | 25 | 1,000 |
| A packet, from publisher to viewer | 362 million | 6 | 138 | 2 | |
| A drained person's gap, when 50 workers are upgraded | 95,286 | 59 | 649 | 57 | 200 |

Two other kills had a p99 of 522 and 240, the second together with its shard's leader. Gateways had 2,071 links to workers.

| Violations | Judged | Raw | What we know |
| --- | --- | --- | --- |
| `bystander_hit`; `slow_drain`; `unexplained_gap`; `slow_first_picture` | 30,428; 19,770; 11,052; 110 | 43,189; 25,491; 23,522; 145 | The largest incidents were all moves of rooms of 1,000 to 1,500, many of them for balance |
| `wrong_media` | 18,922 | The same | Its examples are audio that came 1.5 s late |
| `refused_with_quorum` | 227 | The same | Its examples are joins that were refused as `FULL` |
| `needless_move` | 7 | 9 | Healthy workers were failed |
| `call_dropped`; `slow_recovery` | 3; 3 | The same | Tiles that were paused and had not come back; the zone |

**What the table says to do.** No machine was short of cores, and the store is no part of the tail. The machines mostly sent and waited, so a takeover must send fewer packets and repair those that are lost. A silent worker's verdict took four times its limit.

## A takeover's packets

We captured every packet of a takeover of 500 people without media, on loopback. Each cost about 55 in the next two seconds beyond her usual ones, where three would do.

| Cause | Packets a person | Change |
| --- | --- | --- |
| A successor probes silent slots with padding. The Go client took two probes for a flow of media, and their end for its loss. It then checked its worker and pinged its gateway for 2 s | About 25 | Padding keeps a flow alive, and begins none |
| An idle client whose route overtook its nomination checked at once, and after 20, 40 and 80 ms. Each check drew an answer and another nomination | Up to 12 by our count, and most where the network is full | It waits 150 ms for the nomination, as browsers do |
| A first flight that was lost was not repeated until the first report, 250 to 750 ms later, or after a drain 1 s | | An idle person gets one more report, 50 ms after she has answered |

About 25 are left: two nominations and their answers, two reports, seven probes and the feedback on them, three notices to the failed worker, and the pairing with the next standby.

**Tried, and not kept.** Sending the nomination once to people under 20 ms away changed nothing, since a standby's measure of the round trip was taken in the rush of joins.
**Not built.** Pacing the first flight to the tunnel's rate would add about 85 ms to a real storm's tail, on a network that has no such limit. Holding back the probes while a room is silent would help these scenarios alone.

## One cell

Each row is one run, on fresh machines. The hosts differed more than the builds, so only the last two columns of the first six rows, whose causes were traced packet by packet, say anything of a change.

| Build | Machines; cores | Withheld from the median worker's and client's machine | Verdict | Ack p99; join p99 | Five upgraded, p99 | A zone, p99 | A room of 1,500 killed, p99 | The same, paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8fe54b75† | 31; 94 | 3%; 11% | Void: the tunnels took half of every machine | 1,847; 8,061 | 1,004 | 2,834 | 770 | 676 |
| 8fe54b75† | 35; 163 | 4%; 3% | Failed: 364 `bystander_hit` | 78; 251 | 111 | 1,663 | 680 | 1,098 |
| With fewer packets, and a standby all through a drain | 35; 163 | 8%; 11% | Failed: 1,789 `bystander_hit`, 965 `unexplained_gap`, 337 `slow_drain`, 67 `refused_with_quorum`, 4 `slow_first_picture` | 171; 515 | 475 | 1,270 | 340 | 524 |
| 49bb75c4† | 35; 163 | 6%; 5% | Failed: 2,252 `bystander_hit`, 447 `slow_drain`, 4 `refused_with_quorum`, 4 `slow_first_picture`, `slow_recovery` | 140; 408 | 590 | 2,023 | 210 | 543 |
| With the probes behind the nominations | 40; 157 | 8%; 12% | Failed: 6,224 `bystander_hit`, 3,281 `slow_drain`, 28 `refused_with_quorum`, 27 `unexplained_gap`, 9 `slow_first_picture`, 3 `needless_move`, 3 `slow_recovery` | 162; 641 | 521 | 4,948 | 215 | 1,536 |
| 9352ca71† | 35; 163 | 7%; 9% | Failed: 513 `bystander_hit`, 61 `refused_with_quorum` | 451; 456 | 245 | 748 | 174 | 488 |
| b99dfbc2† | 35; 163 | 10%; 14% | Failed: 6,084 `bystander_hit`, 826 `unexplained_gap`, 9 `slow_drain`, 4 `slow_first_picture`, 3 `slow_recovery` | 166; 760 | 105 | 2,834 | 303 | 598 |

The fifth row's workers had four cores a machine, which is too few beside a tunnel: the machine that took the paused room was idle for 11% of the time. Its change sent a room's nominations and reports first, and its talker slots' probes up to 10 ms later. It showed no gain, and was not kept.

**The sixth row is the only one in which every crash met its target,** the zone included. No tile was paused, no healthy worker was failed, no drain was judged slow, and all 270 planted gaps were found. Workers' machines dropped 6,397 packets in the whole run, where the second row's dropped 61,817.
Its bystanders had gaps of 205 to 415 ms. One gateway's host withheld 58% of its time, which probably explains the slow acknowledgements. The examples of its refusals came after the zone's loss, when four gateways held 15,000 people each under a limit of 20,000 open files.
Most of its largest incidents were lantern's own, and came from [bug 3270](bugs/3270-a-postponed-collection-stops-the-loops.md).

The seventh row has the first half of that fix, but its hosts were too poor to show a gain. Its largest incidents were on two workers' machines whose hosts withheld 40 to 65% at those moments.
Its zone was lost 23 ms after a room of 699 had been drained into it, which is [bug 3202](bugs/3202-a-zone-lost-at-a-drains-claim.md).

## The whole fleet again, at 328c88bc3

This run was to show what the changes since 03e561a1† gain at full size, on the same number of machines. **It failed, and left no report,** so it gives no gaps and no verdict on loss or order.
We had allowed it 450 s. Its upgrades went on until 286 s, where the scenario ends at 235, and 37 clients' machines were still reading logs back when our limit ended them. The budget did not cover a third run.

Its hosts were also far poorer. They withheld 10 to 14% from the median machine, over 20% from a third of them, and up to 63% for the whole run. One cell had already failed that day on such hosts, so we should have waited for better ones.

| What its progress lines and the servers' logs show | |
| --- | --- |
| People | 599,900 were in from 92 s on, and again 8 s after the zone's loss. They made 210,000 changes a second |
| A wave of 25 workers was upgraded in | 24 s |
| A wave of 10, with the zone lost a second into it | 53 s |
| `wrong_media` | 681 before the zone's loss, and 6,240 at the end |
| `call_dropped` | None until 237 s, and 33 at the end |
| Other kinds that are counted while a run goes on | None |
| Handshakes that failed, in the part of the logs that was kept | 1,049 timed out, and 259 had a wrong signature |

Three clients' machines lost 40 to 56% of their time after the zone's loss, and each dropped 180,000 to 340,000 packets in 54 s. The examples of the violations went with the report, so we cannot say that they were on those machines.

## What stands in the way

- **A silent worker's verdict comes after 300 ms on these machines, in every run.** A worker whose host withholds over 4% of its time [asks for the slow rules](quick-verdicts.md#the-price-and-three-wrong-guesses). That is right here: in the whole fleet, pairs of healthy workers fell silent together for 360 to 700 ms, on hosts that withheld 55 to 77%. So the limit for a pause is 357 ms, and a zone's 383.
- **The tunnel.** A room of 1,500 now takes 160 to 250 ms from its claim until its last person, while its machine passes 80,000 to 125,000 packets a second. That is about ten packets a person, where two would do. The others guard against loss and against an old owner that still sends.
- **A zone's loss is about all that these machines can pass.** Each one that is left takes 2,300 people on average, at 25 packets each, and 20,000 clients of each cell dial again through the same tunnels.
