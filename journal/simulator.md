# The simulator's cluster and runner

The promises are about processes that die, stall and lose their network, so the simulator runs the
real binary, one process a node. This entry is about how it does that on a developer's machine,
without root, and on many machines, without running remote commands. [checker.md](checker.md) is
about judging. Figures are from one 32-core machine that was busy with other work.

## Isolating a process without a firewall

| Option | Outcome |
| --- | --- |
| Firewall rules or network namespaces | Need privileges, and Linux. Not tried. |
| Attach a drop-all filter to the child's sockets | Linux only, and a socket opened a moment later escapes. Not tried. |
| A proxy for each pair of processes | Works for the store's addresses, which are flags. But a worker advertises one address to all gateways, and etcd's members share one list of peers. |
| A proxy for each listener, and look up who dialled | Chosen. |

A cut proxy stops copying, closes included, and resumes on the heal. That is how TCP behaves under
loss; closing the connection would have handed the failure detector its easy case.

The dialler is found among the isolated process's sockets. We took that look-up for instant. With a
storm's 12,000 other sockets on the machine and a load average over 90 it took about 1.5 s, and the
cut came that much after the recorded time. A report showed a claim 1,782 ms after an isolation that
had lasted 833 ms, while the store's log showed 310 ms of silence. Links are now traced 2 s ahead of the
fault, and the same scenario reports 289 ms. A second slip had the same root: the isolation's length
was counted from the end of the look-up, so a 500 ms blip lasted 790 ms, crossed the 750 ms after which
the store counts as unavailable, and caused refusals.

A new link waits for a look-up while anything is isolated. At first each made its own, and an isolated
process redials without end: one test took 4.5 cores and 1.1 GB. They now share one at a time. It is
still this design's weak point: on a machine full of sockets, healthy processes' new links are late.

Media is dropped at the clients' own sockets, since a UDP proxy would add its cost to every packet.

## Leaving nothing behind

Linux can signal a child when its parent dies, but macOS cannot, and neither removes files. Two
shells wait on pipes from the parent instead: one kills the servers' process group, and one removes
the folder. A test kills the parent while a child is paused, and finds the ports free and the folder gone.

A free port found by binding port 0 comes from the range of outgoing sockets, so a client can take it
while its node is down. Ports come from below that range. Each was first reserved by holding the same
number in the other protocol, which needs no lock file and ends with the process. That stopped working once
workers took UDP on the port of their links, and it had a race all along: a child that another goroutine
forks shares the socket that has just found a port free, until it has started. Now each block of eight ports has
a lock port in a range of its own, and ports are tried under the runtime's fork lock.

## How many loops

The first rule gave the workers half of the cores. It was wrong both ways. `zombie.yaml` ran five
loops a worker for 10,000 packets a second, and `crash-storm.yaml` left ten loops for 750,000 once a
worker was gone. Loops are now sized from the scenario: one for each 40,000 packets a second, with one
worker missing.

## Many machines

An agent that runs what it is sent would be the least code, and a remote shell on every load-test
machine. Instead every host has the scenario and derives its own part. Host 0 sends only readiness, a
start time, and "fault 3 falls on w17"; the timers and the restart are the share's own. One machine is
the case of one share over an in-memory pipe, so every run exercises this code.

A room's clients share a process, so gaps and delays never compare two clocks. Only the start of
measured time crosses hosts, by the quickest of 16 round trips.

A machine that the operator destroys would count as a needless move, unless the timeline knows. The
operator's timing is good to seconds at best, so a `lose` fault takes its time from 10 ms pings. On five
loopback hosts, a stopped host gave a p99 gap of 335 ms and a killed one 94 ms.

With 300 workers and 6,000 people on the one machine, workers used 12 cores and the store 2.9, over a
run that killed 13 workers and upgraded all. Killing 12 at once gave a p99 gap of 119 ms. Waves of 50
restarts starved the generator, and the run was void.

## What random scenarios found

The shipped scenarios passed before any of these was known. They came from `--random` and from
scenarios written to corner what it hinted at.

| Symptom | Cause |
| --- | --- |
| Audio gaps of 370 to 1,050 ms, with two talkers and no fault | A talker who had stopped sending kept its loudness, and so its seat, for up to 1.2 s. |
| Video gaps of about 565 ms, 5 s into an outage | The demand for layers followed subscriptions that were proposed but not committed. |
| Rare video gaps of 200 to 530 ms | One timer served all of a track's layers, so lowering the top one cut a middle one that was still playing. We suspected the bandwidth estimator, and changes of store leader; logging each late start of a slot showed the layer itself had gone quiet. |
| Refusals with a quorum, and a gap of 4.1 s | A gateway cut off from the store took that for an outage, and kept its clients. |
| 2,290 MiB for the workers of 197 people | The runtime sometimes zeroed the address space that a worker sets aside for huge pages: 9 starts in 120. |

Two kinds of draw failed by definition, and the generator now avoids them. Both involve participants
without media, whose gap runs to the STUN answer. A browser's wait of up to 265 ms is alone over a
drain's 200 ms (seed 7: 228 ms). And with no media to miss, a client finds a paused gateway only by a
request or its 5 s ping, so it follows a failed worker late (seed 12: 2.3 s).

After those changes, seeds 2, 12 and 17 to 47 each passed at the first attempt.

## A test runs once

Three harnesses played a run again, up to eight times, when their own process had been late. A server
that burns CPU makes the test late, so it could buy itself another try. The audit's test took up to
five records and kept the last, whatever it held. When private messages were sealed and rosters gained
a life, the last had 134 false findings, and the test said only that three doctorings went unnoticed.

| What may excuse a late result | Outcome |
| --- | --- |
| The test's own timer, or the generator's lag | What we had. Both share their runtime and their cores with the work. |
| The kernel's steal time | Linux only, in ticks, and zero on a host that does not report it. Not tried. |
| One idle thread pinned to each core | It would excuse a stall of any one core, which is more than "the machine stood still". Not tried. |
| One idle child process | Chosen. It sleeps 2 ms at a time, so the scheduler runs it ahead of anything busy. |

The standstill is subtracted from gaps and from the generator's lag, and the rest is held to the usual
limits. It excuses no refusal and no move of a room. `lantern sim` itself discounts nothing.

## The balancer is a choice, not a proxy

A proxy in the path would put every client's signalling through one process, and would hide from the
checker which gateway serves whom, which `gateway:busiest` and `affected` need. So the coordinator
polls `/readyz` once a second and each generator picks a gateway as it dials. The client sees what it
would behind a proxy: one URL, and a different gateway each time. Go tests, which are small, get a real one.

With it, `zone-cut.yaml` on the servers of 9036f28 dropped 115 calls, refused 6,175 changes as "no
quorum" and had a p99 gap of 39.8 s.

## Reading the logs back was a fault of its own

In the whole fleet each of 160 hosts read 64 logs at a time. After a change of leader every room that
had fallen due was read at once, and at the end all 40,000 were: up to 10,000 reads in flight, which
set off another change of leader. Hosts now share one budget by their part of the people, 8 MiB a
second for each shard with 4 KiB as the least that a read costs. That is a third of the 200 Mbit/s that
a store node must have. They read every 20 s instead of 10, skip a shard that is not prompt, and a host
with no clients no longer opens links to the store. `TestAllHostsTogetherKeepToTheBudget` has 40 hosts
come out of an outage in virtual time.

We considered reading only each log's tail at the end. The whole log is what shows a record that
changed after it was first read, so it stays, at about 35 s for the fleet by arithmetic.

## A claim's time is not ours

Across machines the `claim` phase read 8 ms where the failure timeout alone was 60. The checker took
the claim's time, which is on the shard's clock, for its own wall clock. The same error moved the start
of a drain's gap for people without media. Asking each store host for its wall clock would have needed
to know who led at each claim. But every client of the store already follows the shard's clock from the
leader's heartbeats, so the log reader samples that ten times a second, and converts a claim by the first
sample after it. The error is one heartbeat's trip, and makes a claim late rather than early.

## The race detector that was not there

The first test of the servers under the race detector passed, and also passed with a race planted in
the worker. It built them with `go tool`, as the other tests do, which takes `-race` from `GOFLAGS`
without a word and ignores it. It now uses `go build -race`, and the planted race ends the run.
