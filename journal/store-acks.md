# Where an acknowledgement's time goes

## The problem

With a sixth of the fleet on separate machines, an acknowledgement took 41 ms at p50 and 140 at p99, against a target of 50 at p99.
In the whole fleet a leader with four cores was starved. Those machines' network is a software tunnel, so packets cost CPU and time.

## The budget

Means in ms, from the workers' and leaders' own histograms in two runs of the sixth. The total is the p50.

| | On etcd | On Raft, with the pacing below |
| --- | --- | --- |
| Commit: to a follower and back, and its sync | 9 to 12 | 4 to 7 |
| Waiting for the worker's next write and the leader's next round, by arithmetic | 5.5 | 4.5 |
| To the leader and back, and waiting for its two cores: the remainder | 5.5 | 10 |
| **From proposal to commit, at one worker** | **21.5** | **20.5** |
| Client to gateway to worker and back, with ticks of 2 and 1 ms: the remainder | 20 | 11 |
| **Total** | **41** | **31** |

Each run sampled one worker, and the hosts took up to 22% of the leaders' time, so the remainders are rough.
In the second run media took 5.0 ms at p50 and 21.6 at p99 over two hops, with no waiting. An acknowledgement crosses eight hops and a sync. So about 20 ms of the 31 are
that network's, and **50 ms at p99 is probably below its floor.** Our deliberate waits come to about 8 ms.

## Packets at a leader

`BenchmarkPeak -store.shards 3` is one of three shards in the whole fleet: 300 workers, and 66,000 changes a second, nine tenths of them from
the hundred whose home it is. These runs had each node in a network namespace with four threads, at an MTU of 1,500 without offload, on 14 shared cores. Cores
include the kernel's delivery to the far end. Packets are thousands a second, both ways.

| | Workers' packets | Followers' | Leader's cores | Ack p50 / p99, ms |
| --- | --- | --- | --- | --- |
| A budget of 12,000 writes a second; commits 5 ms apart | 31 | 13.5 | 1.9 | 20 / 36 |
| The gap follows commits, from 5 ms; commits 3 ms apart | 45 to 63 | 14 | 2.2 to 2.4 | 10 to 14 / 20 to 31 |
| And batches are compressed | 54 to 61 | 10.4 | 2.3 | 11 to 12 / 23 to 25 |
| **And the gap is at least 8 ms** | 44 | 10.2 | 2.1 | 12 to 14 / 21 to 29 |

The first row is one run, and the others two or three. A follower takes 0.55 cores and 7,000 packets, of which 1,700 are the workers' liveness.

- **The write gap** first followed the number of workers, which asked 19 ms of everybody though most write little to a shard that is not their home.
  It now counts the writes that arrive. A fixed budget for those (`6c14bbe`) was the next try, and made a quick leader with 300 busy workers ask for 25 ms.
  A leader cannot see what its tunnel costs, but when it is short of CPU it commits slowly. So the gap is one and a half commits. That alone (`6e5257d`)
  let a quick leader spend 20,000 more packets on a millisecond, hence the floor.
- **Compression.** A leader sent 15 MB/s to its followers, which is 120 Mbit/s of the 200 that `leader-at-peak` allows, and each packet cost about 30 µs.
  On a real log, in blocks of 20 KB, S2 gave 2.0 times at 600 MB/s, its better mode 2.1 at 320, and zstd 2.4 at 100. It runs on the leader's one goroutine,
  so S2. The benchmark's data shrinks only 1.4 times.
- **New rooms** were announced to every gateway with every commit. In a rush that is 105 packets 300 times a second, by arithmetic as many as all the workers'
  writes. Whoever wants the room has asked and has a reply, so that news now waits up to 50 ms. Moves do not.
- **The placer** looked over every worker in every round, which was 12% of the leader's goroutine. It now runs every 10 ms, or when something happens.

## One shard or several

| The whole fleet's changes on | Each leader's cores | Its packets | It sends, MB/s | Ack p50 / p99, ms |
| --- | --- | --- | --- | --- |
| One shard | 2.9 | 75 to 79 | 37 | 26 to 30 / 75 to 83 |
| Three | 2.1 | 54 | 13 | 12 to 14 / 21 to 29 |

Two runs each, as above. One shard costs less than half the cores in all, and with six threads on a quiet machine of 32 cores its p99 is 27 ms. But its one goroutine
is then over 80% busy, it needs 300 Mbit/s, and its election stops every room. **Three are better at this size,** and a must on nodes of four cores.

## After the leader's death

Half of `leader-at-peak` in the same namespaces, with the store's links at 100 Mbit/s, one run each. The generator was late in both, and the second is void for that.

| ms from the kill | Claim | Told, p50 / p99 | Gap p99 |
| --- | --- | --- | --- |
| On etcd | 296 | 385 / 443 | 457 |
| Followers stand as soon as the leader hangs up | 83 | 180 / 251 | 254 |

The election was nearly all of it, and the backlog that it builds was most of the rest. On separate machines the whole scenario then had 288 to 295 ms in three runs.

## In the whole fleet

One run, with three shards on machines of four cores. **It missed both targets:** outside faults p50 was 56 ms and p99 776. After the first 18 s the p99 was 130 to 200.

| Leader | Cores | Mean commit, ms | Commits over 128 ms | Times that it left a link unread | Write gap, ms |
| --- | --- | --- | --- | --- | --- |
| The first | 0.8 | 14.5 | 176 | 27,411 | 19 |
| The others | 1.0, 1.2 | 14.8, 13.7 | 28, 8 | 37, 0 | 27, 25 |

- **The first 18 s were one leader's.** Its host took 40% of its machine's time while 45,000 people joined, and acknowledgements took up to 5.9 s. The fleet's rate never fell
  below 79%, and there was no election and no verdict. "A slow leader is not deposed" held, and here it was the wrong rule: a leader that stays behind while a
  follower's machine is well should hand over, which now costs tens of milliseconds. That is not built.
- **The gap was twice what I expected.** Commits take 14 ms there, and its ceiling hardly binds: the wider the gap, the more of a quiet worker's turns have a write,
  so nearly every worker counted as busy. The leaders' machines were at most half busy, so slow commits did not mean a lack of CPU, and a shorter gap would probably have saved 5 to 10 ms.
- A change took 51 bytes in a batch, against 106 before compression.

## A link that stalls

A worker on a saturated machine was found cut off from the leader after 1.5 s, and was heard again 0.2 s later. Dropping a connection's packets for one second
stalls it for 1.5 to 1.7, as TCP backs off. `TCP_THIN_LINEAR_TIMEOUTS` made that 1.6, so it is not used.
