# Deciding that a worker has failed

## The problem

A paused worker, or a lost machine, sends nothing at all. The target for the media gap is 600 ms at
p99, and a browser may spend 265 ms of that before its first ICE check. That leaves about 300 ms to
notice. With the same settings, no healthy worker out of 300 may be declared failed in half an hour at
peak, and a killed worker should be noticed almost at once.

A wrong verdict is safe here, since the log fences the old owner. It costs one handoff. What is not
safe is many wrong verdicts together: they pile the fleet's rooms on whoever is left.

## What others do

Papers were read as abstracts or excerpts, and defaults from the source.

| System | Method | Defaults | Source |
| --- | --- | --- | --- |
| Rapid | Several observers must agree, and failures that come together are removed together | 10 observers, 1 s probes, 10 misses | arXiv 1803.03620; `lalithsuresh/rapid` Cluster.java, PingPongFailureDetector.java |
| Lifeguard | A detector that is slow itself waits longer. Over 50 times fewer false positives | 1 s probes, 500 ms timeout, up to 8 times that | arXiv 1707.00788; `hashicorp/memberlist` config.go |
| Orleans | Votes, indirect probes, and longer timeouts for an unhealthy prober | 5 s probes, 3 misses, 2 votes | `dotnet/orleans` ClusterMembershipOptions.cs |
| Phi accrual | Suspicion from the spread of heartbeat gaps | A pause allowance of 10 s in Akka.NET remoting | doc.akka.io, getakka.net |
| Falcon | Monitors beside each layer report a crash directly, and kill when unsure | Under a second | cs.utexas.edu/falcon |
| Jitsi | The controller checks each bridge's health | Every 10 s, retried after 5 s | `jitsi/jicofo` reference.conf |
| Pulsar | Brokers once shut down on losing their metadata session. They now serve on, and rely on fencing | | `apache/pulsar` issue 13304 |

Those that rest on timeouts take 5 to 15 s. We took three ideas: several witnesses (Rapid), a witness
that discounts its own slowness (Lifeguard), and direct evidence when there is some (Falcon; for us, a
closed socket). We can afford a timeout some twenty times shorter than theirs because of fencing, and
because the witnesses are three or five machines that hear every worker 40 times a second.

## Options

| Option | Result |
| --- | --- |
| An etcd lease for each worker | With a 200 ms election the shortest lease is 1 s, and the key went after 1.1 to 1.4 s; 2.0 s if the leader died too |
| The leader alone, on a timeout | Not built. Its own pause fails everybody, and a new leader must start every timeout again, so a worker that dies with the leader costs an election *plus* 300 ms |
| Clients alone | They need 600 ms to be sure, and cannot tell the worker's fault from their own network's. Kept as grounds for [a drain](sick-workers.md) |
| **Every store node is a witness** | Chosen |

Witnesses run whether or not they lead, so the election and the timeout overlap. With three nodes,
three workers and 30 rooms, the rooms had new owners 272 ms after the leader and a worker were killed
together, and 314 ms after both went silent (one run each).

`BenchmarkTakeover` times a fault until the last of a worker's 133 rooms has reached its successor, with
300 workers at 200,000 changes a second. Median (worst) in ms, on a machine busy with other work:

| Load average | Kill, 11 times | Silence, 5 times | 12 killed at once | Killed with the leader |
| --- | --- | --- | --- | --- |
| 15 | 13 (174) | 304 (808) | 51 | 306 |
| 83 | 38 (68) | 311 (322) | 994 | 384 |

In the first run the silent workers went on writing, and a link under push-back counts as heard. That is
our guess for the 808 ms; in the second run they stopped writing, as a paused worker would.

Listening is not free. 300 workers' heartbeats, 12,000 a second, cost each node a core, and 600 cost 1.7
to 1.9. That is some 75 µs each, on a virtual machine where waking a thread is dear.

## How followers testify

A node knows its peers' etcd addresses and not their client addresses. Rather than add a flag and a
mesh of links, a follower writes the list of workers that it has lost to an etcd key of its own. Raft
forwards the write to whoever leads, and the leader watches those keys. Testimony thus travels exactly
where votes do, and a follower that is cut off cannot give any. It costs one small commit on the path
of a verdict, and nothing while all is well. Each list carries the shard's time and counts for 300 ms,
so one that was stuck in a queue, or left by a dead node, convicts nobody.

The leader must be one of the majority. If it hears the worker, that worker's rooms can still commit,
and moving them gains nothing.

## Rules, and the schedule behind each

Each has a test in `internal/placement` or `internal/shards`. For the first three we took the rule out
and saw the test fail.

- **Doubt starts at 150 ms.** Workers that are cut off together cross 300 ms up to a heartbeat apart.
  Counting a mass silence at 300 ms, the first two were failed before the third made it one.
- **The guard lingers for 3 s.** After a partition, links come back one by one. When only two were
  still missing it was no longer a mass silence, and a healthy straggler was failed.
- **Two of three is a mass.** The first rule was "over a fifth, and more than two". In a fleet of three,
  a 500 ms blip to two workers then failed both.
- **A stall is subtracted from every silence.** A node that wakes has unread heartbeats in its sockets.
  We subtract, and do not restart the timeouts, so that a node that stalls often still reaches a verdict.
- **A quiet link is closed only after its replacement has been answered.** TCP's back-off makes an old
  link useless for a long while after a partition, so the client dials again after 1.5 to 3 s of quiet.
  If it hung up first, a store that woke from a pause would see every worker's socket closed.
- **A link under push-back counts as heard.** Heartbeats share it with the writes that the leader is
  declining to read.
- **Only gateways heard in the last 1.2 s count toward "half of the gateways".** A lost machine's gateway
  keeps an open link for a while, and could have blocked the verdicts on the workers beside it.
- **A worker that its clients lost is the last resort for a minute.** With its rooms gone nobody complains
  of it, and it looks idle. With the usual 2 s of probation, balancing would send it healthy rooms.

## Half an hour at peak

Two workers carried 3,688 people, all with media, at 468,000 packets a second (`make bench-soak`, commit 5f28c87). Other tests
shared the machine, and the generators stalled for up to 143 ms. No worker was declared failed, and the longest gap of anyone was 208 ms.

That is two workers on one machine. Where 300 simulated ones shared a link that dropped packets for minutes, 55 were failed:
see [fleet.md](fleet.md#the-stores-half-hour). The rule cannot tell that from a loss of machines, and is not meant to.
