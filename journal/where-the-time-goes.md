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
8. **Do the rules for a jam help a real cell whose network is full?** [A small rig](bugs/4760-a-cell-whose-network-is-full-collapses.md) showed them only with a lower threshold than the one that ships. One run of `limit-media.yaml` on the 42 machines of a cell answers it.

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
Its bystanders had gaps of 205 to 415 ms. One gateway's host withheld 58% of its time, which probably explains the slow acknowledgements. The examples of its refusals came after the zone's loss, and were probably [bug 4680](bugs/4680-a-full-gateway-refused-joins.md).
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

## With two standbys and paced takeovers

Fourteen more runs went with the fixes of bugs 4150 to 4154 and 4600 to 4742, which cite them by their numbers here. All but run 6 were on separate machines, at an MTU of 1,500.
The hosts changed from hour to hour, so we never had old and new in turns on separate machines. Each bug's file says what its fix gained by itself, mostly in virtual time or on one machine.

**Two things in the method changed, and both flatter the later runs.**

- From run 2 on we started more machines than we needed, timed short sleeps on every core for 5 to 20 s, and left out the worst 9 to 22%. Before run 11 we also left out those that had lost over 8% in run 10.
- Machines have four cores. One cell had 3 for the store, 6 for gateways, 15 for clients, and 15 for workers. From run 8 on it had 18 for workers, since all of run 7's incidents were on one machine with three workers.

The checker became stricter in two rules (bug 4202) and [relabelled one kind](bugs/4702-an-overtaken-packet-counted-as-wrong.md) between runs 5 and 7, and [its controls became cheaper](bugs/4701-the-controls-loaded-the-machines.md). The scenarios did not change. About 2% of the people had media.

**Keeping the cores awake is no cure** for withheld time, which answers question 7. A task of the lowest priority on each core took the worst of twelve machines from 32, 33 and 9% withheld to 6, 4 and 0%, in turns. But its sleeps that were over 10 ms late rose from 11 to 33, and those of the others from 1 to 16. So we left it.

### Every run of one cell

Counts are judged, with the raw ones in brackets. No run lost or reordered a change, reused an index, ended a call or failed a healthy worker. Runs 1 and 2 have the same servers.

| Run | Build | Withheld from the median worker's and client's machine | Verdict | Bystanders | Slow drains | Unexplained gaps | A zone: p99; last | Worst kill, p99 | A freeze, p99 | Calm ack p99; join p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | | | 0 | 0 | 0 | 900; 2,000 | 200 | 500 | 100; 1,000 |
| 1 | 4a37e7cd | 22%; 16% | Failed | 506 (1,422) | 0 (5) | 361 (608) | 686; 4,049 | 354 | 508 | 354; 533 |
| 2 | f9dfbe59, with a trace | 2%; 3% | Failed, with 3 `slow_recovery` | 1,767 (1,821) | 0 (481) | 6 (31) | 2,736; 4,828 | 228 | 497 | 77; 262 |
| 7 | 57bda819 | 4%; 6% | Failed | 129 (144) | 59 (59) | 0 | 541; 1,234 | 160 | 410 | 46; 161 |
| 8 | bc32ec18 | 11%; 16% | Failed | 460 (2,329) | 22 (894) | 0 (164) | 655; 785 | 615 | 421 | 196; 498 |
| 10 | a6472b14 | 3%; 3% | Failed | 46 (60) | 0 | 0 | 965; 994 | 221 | 305 | 62; 184 |
| 11 | 8d934030 | 4%; 7% | **Passed** | 0 (76) | 0 | 0 | 741; 877 | 171 | 303 | 63; 157 |
| 12 | 216067f1 | 6%; 8% | Failed | 104 (319) | 19 (38) | 20 (32) | 854; 1,008 | 252 | 404 | 79; 450 |

Run 11 is the first cell that has passed on separate machines, and it met every target. **It has not passed three times in a row.**
Of run 10's 46 bystanders, 45 were on one machine whose host withheld about half of its time just then. Each of run 12's twelve largest incidents was on a clients' machine that lost 150 to 210 ms of a core.

### The tables, before and after

Times are milliseconds from the fault. "a / b / c" is when half of the successors' machines had finished, when 90% had, and when the last had. The limits and the shares are counted as under [Method](#method).

| One cell | A room of 1,500 is killed: run 2 | Run 11 | A zone freezes in a drain: run 2 | Run 11 |
| --- | --- | --- | --- | --- |
| People; machines that took them | 2,892; 10 | 2,727; 11 | 18,847; 10 | 19,077; 12 |
| **The gap: p50 / p99 / longest** | **118 / 228 / 230** | **125 / 171 / 173** | **499 / 2,736 / 4,828** | **422 / 741 / 877** |
| The limit for the last person | 57 | 57 | 153, or 383 with a verdict of 300 | The same |
| The claim has committed | 12 / 12 / 14 | 14 / 15 / 15 | 349 / 349 / 349 | 357 / 357 / 357 |
| Everybody is nominated | 31 / 97 / 230 | 41 / 50 / 173 | 618 / 1,642 / 4,828 | 533 / 810 / 877 |
| Everybody has a first packet | 31 / 97 / 230 | 42 / 50 / 173 | 787 / 3,217 / 4,828 | 544 / 840 / 877 |
| Until the 90%: computing; sending; withheld; waiting | 15%; 46%; 1%; 39% | 13%; 33%; 6%; 48% | 18%; 50%; 4%; 28% | 13%; 34%; 3%; 49% |
| On disk; the store's machines on disk | 0; 29% | 0; 5% | 0; 10% | 0; 5% |
| Packets that they dropped | 0 | 0 | 26,006 | 0 |
| Why the last were last | More work: the room of 1,500 | The same, on a machine that lost 16% | They had no pair, and waited for a frozen gateway | Not traced; the last machine lost 10% |

Part of the fall in sending is the cheaper controls.

**The whole fleet, run 14,** played `fleet-cells.yaml` unchanged at 216067f1, on 420 machines: 30 for the store, 60 for gateways, 180 for workers and 150 for clients. It took 316 s. **It failed.**
The hosts withheld 3% from the median machine, over 10% from 37, and 56% from the worst. No change was lost or reordered, no index was used twice, no call ended, and no healthy worker was failed.

| | The busiest worker is killed | The largest room's worker is paused | Twelve workers are killed | A zone is paused during an upgrade |
| --- | --- | --- | --- | --- |
| People; machines that took them | 3,068; 11 | 2,936; 12 | 21,879; 84 | 192,691; 119 |
| **The gap: p50 / p99 / longest** | **46 / 160 / 161** | **319 / 412 / 412** | **60 / 186 / 499** | **460 / 651 / 2,971** |
| The same at 03e561a1† | 87 / 292 / 554 | 439 / 924 / 1,146 | 88 / 768 / 5,904 | 584 / 2,589 / 12,016 |
| The limit for the last person; the target for p99 | 57; 200 | 127; 500 | 57; 200 | 153; 900 |
| The claim has committed | 18 / 20 / 20 | 221 / 221 / 221 | 24 / 31 / 31 | 382 / 419 / 425 |
| Everybody is nominated | 40 / 46 / 161 | 239 / 268 / 412 | 68 / 111 / 191 | 559 / 956 / 2,278 |
| Everybody has a first packet | 40 / 46 / 161 | 412 / 604 / 624 | 69 / 316 / 424 | 585 / 1,025 / 2,328 |
| Until the 90%: computing; sending; withheld; waiting | 12%; 36%; 2%; 51% | 10%; 36%; 3%; 51% | 11%; 36%; 3%; 49% | 14%; 39%; 2%; 44% |
| On disk; the store's machines on disk | 0; 12% | 0; 14% | 0; 14% | 0; 9% |
| Packets that they dropped | 0 | 0 | 0 | 4,376 |
| Why the last were last | More work: a room of 1,500 | The same | They waited for a keyframe | Five waited for signalling, for up to 2,328. The longest gaps began 3 s after the fault, on one clients' machine |

The paused worker's phases go on past its longest gap. We did not trace who had those late first packets.

| Single requests | Count | p50 | p99 | The limit | The target for p99 |
| --- | --- | --- | --- | --- | --- |
| A change, outside faults ([hop by hop](hops.md)) | 24.6 million | 31 | **128** | 9 | 100 |
| A join | 748,587 | 63 | 388 | 25 | 1,000 |
| A drained person's gap, when 50 workers are upgraded | 91,616 | 30 | **220** | 57 | 200 |

| Violations | Judged | Raw | What we know |
| --- | --- | --- | --- |
| `bystander_hit`; `unexplained_gap`; `slow_first_picture`; `late_media` | 2,552; 709; 6; 0 | 6,701; 3,456; 13; 401 | [Bug 4761](bugs/4761-what-the-whole-fleet-still-misses.md) |
| `slow_drain` | 1,922 | 2,991 | 1,209 were one room of 1,500, at up to 229 ms |
| `refused_with_quorum` | 5 | 5 | Joins to large rooms, near the end of the zone's loss |

### One cell, pushed until it breaks

The scenarios are `scenarios/bench/limit-*.yaml`. Each was played once, on the build of its hour, and the pairs of faults twice. No run lost a change, reused an index or ended a session.

| Run | Push | It held | What gave way first |
| --- | --- | --- | --- |
| 5, at d0ac8bc5 | From 60,000 to 120,000 people | To 90,000, with a kill's p99 at up to 326 | From 92,000 some seconds' acknowledgements took over 1 s. From 105,000 joins were refused as `FULL`. At 119,000 a gateway's and a client's machine dropped packets, and calls had gaps of up to 16 s: [bug 4760](bugs/4760-a-cell-whose-network-is-full-collapses.md) |
| 13, at 216067f1 | From 2% to 12% with media | To 650,000 packets a second, with a kill's p99 at up to 336 | At 790,000, joins were refused and calls had gaps of up to 30 s. That is the same bug |
| 6, at 2fb2baa0 | Four rooms of 1,500 with media, 80 ms away, on one machine of 32 cores | A drain had a p99 of 91, a kill 208, a freeze 501 and a zone 672 | Nothing of lantern's. The run was void, since the host withheld 13% and the generator ran late after the last fault |
| 4, at d0ac8bc5 | Slow disks | One disk at 50 operations a second held nobody up, even the leader's. With all at 300, a change took 51 at p50, and with all at 60, 160 | At 15 a commit took over 500 ms, and changes waited longer and longer, up to 11 s. A kill's p99 was 995. Planned moves gave gaps of seconds, so [balance now waits](bugs/4626-moves-for-balance-in-a-storm.md) |
| 3, at d0ac8bc5 | Faults in pairs | A successor's freeze, and a freeze with the leader or a gateway, had a p99 of 438 to 569 | A kill 2 s after a zone's freeze had 2,351. A zone's kill had 4,882, since its 30,000 clients [jammed the other gateways](bugs/4681-a-crashed-gateways-clients-jammed-the-others.md) |
| 9, at bc32ec18 | The same, on poor hosts | Every fault's p99 was under 640, and that kill's 426 | It failed for 821 bystanders, 388 unexplained gaps and 177 slow drains. The zone that was killed had nearly empty gateways, so the run says nothing of the jam |

The first two were played again at 7ebf6b0a, once each, on quiet hosts. **Neither network filled, so question 8 is still open,** and the gain may be the hosts'. No room moved as `impaired` or `unreachable`, and both runs kept every promise of safety.

| Push | It reached | A kill's p99, at worst | It failed for |
| --- | --- | --- | --- |
| More media | 930,000 packets a second, with no join refused | 208 | 547 bystanders' gaps and one unexplained. The longest gap was 3,054. Late in the run, 14 rooms moved for quarantine |
| More people | 120,000 people, with 29 joins refused | 195 | 46 bystanders' gaps and 78 unexplained, of up to 567. One worker was failed for a silence of 83 ms. A calm acknowledgement took 158 at p99 |

Run 5 also had 818 of `wrong_media`, which were [very probably only late](bugs/4702-an-overtaken-packet-counted-as-wrong.md). Run 13 had none.

### One worker's storm

These ran in turns on an otherwise idle machine of 32 cores, each under its own simulator. Later commits changed the viewers' estimator and the second standby, and were not timed.

| | 4a37e7cd: gap p50 | p99 | 6a282909: gap p50 | p99 |
| --- | --- | --- | --- | --- |
| `real-storm` | 265, 255, 257 | 403, 353, 557 | 281, 291, 264 | 444, 387, 356 |
| `mixed-storm` | 309 (void), 254, 270 | 598 (void), 475, 438 | 269, 270, 273 | 499, 459, 446 |

The median p99 is within the old range in both, though one run of `mixed-storm` was worse than both valid old ones. **`real-storm`'s p50 is about 20 ms worse,** and its audio's p99 rose from 227, 242 and 219 to 240, 243 and 252. Its victim now had 2,240 to 2,370 people where it had 2,060 to 2,130, probably since placement moves less. We did not separate the two.

## What stands in the way

- **The hosts.** A limit of no gap over 200 ms among 60,000 people fails if one of 42 machines loses half of its time for half a second. The controls take off only what one core stood still for over 20 ms at a time, and many shorter losses add up: one of run 10's gaps was 367 ms, of which 119 were discounted, while its machine lost over half. We left the checker as it is. In the fleet, 2,697 of the 4,944 gaps in the 200 largest incidents had a core that lost 50 ms or more.
- **A room of 1,500 takes 140 to 190 ms from its claim until its last person,** against a limit of 50. That is about three packets a person through the tunnel, with signalling's notices beside them. A drain adds 33 to 67 ms for the handoff state, so on busy machines it passes 200.
- **A silent worker's verdict takes 150 to 300 ms, and a zone's 350,** because of [stolen time](bugs/4629-stolen-time-anywhere-slowed-every-verdict.md). Quiet machines allow 70.
- **A collection still takes 180 to 280 ms on a worker with one core.** None is forced any more, but marking is no cheaper.
- **The people of a frozen gateway wait about 2.4 s for their changes,** though not for their media.
