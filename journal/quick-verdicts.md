# Failing a silent worker in 70 ms

## The problem

A silent failure's gap was 500 ms, and 300 of those were the wait for a verdict. Changing that constant
to 70 halves the gap and is not safe: heartbeats went over TCP, where one lost segment is 200 ms of
silence. An overloaded worker had been failed that way while its UDP beacons kept coming. A faster
heartbeat would also have multiplied what was already most of a store follower's work.

So the task was evidence that is good at 70 ms. The slow rules of [failure-detection.md](failure-detection.md) all remain.

## Who listens

| Option | |
| --- | --- |
| Every store node hears UDP heartbeats | Not built. 300 workers at 100 a second are 30,000 packets for each node |
| Other workers, alone | Not built. In a fleet of two, one faulty observer could fail the other |
| Other workers, with store nodes filling in for a small fleet | Not built. It needs a listening port on the store, and two kinds of observer |
| **Other workers raise the alarm, and the store's leader probes for itself** | Chosen |

Probing on demand makes the leader a direct witness in a fleet of any size, at no steady cost. A verdict
then needs three things that fail apart: the observers' word, six unanswered UDP probes, and no answer to a ping on the TCP link.
`internal/placement/quick_test.go` has a lying observer and a worker whose UDP is blocked, and neither causes a verdict.

We first left the TCP ping out. But a watched worker's TCP heartbeats are 150 ms apart, so 70 ms of TCP silence
is routine, and a firewall that began to drop UDP would have failed it.

Three choices removed state that we had expected to need:

- **Observers are not told whom to watch.** Whoever sends an authentic heartbeat is watched. A worker that changes
  observers causes a few false reports, and a probe answers them.
- **A probe carries its own time under a key that only the prober has,** and the worker echoes it. There is no key to
  distribute, and an answer counts from when its probe was sent, so a replay proves nothing.
- **Heartbeats are sealed under the workers' existing key.** It is XChaCha20, so 30,000 random nonces a second are safe. With AES-GCM they
  would have used up the key in two days.

Both ends poll. A blocking read would wake a thread 300 times a second in each worker, and polling also means
that a process has always read what is waiting before it judges.

## What it gained

300 people on three workers, on an 8-core virtual machine, four pauses a run. Two runs of each, with the same binary:
in the first two the UDP port was taken, which left the slow rules. Successors did not yet load rooms during the wait.

| ms | Claim, p50 | Gap, p99 | Packets lost |
| --- | --- | --- | --- |
| Slow rules | 285, 295 | 373, 372 | 20,083, 20,708 |
| Quick verdicts | 82, 80 | 179, 171 | 6,584, 6,819 |

The claim comes at 80 and not 70 because observers poll every 10 ms, links gather writes for 5, and the commit takes 3.
[docs/performance.md](../docs/performance.md) has the figures under load.

## The price, and three wrong guesses

A worker that stalls for 100 ms used to cost its people 100 ms. Now it can cost them a handoff.

**We guessed that short stalls warn of long ones.** The wait began as twice the longest stall that the worker had
survived in 30 s, or that any two hosts had. It then failed healthy workers three times in an hour:

| Where | Stall | What had come before |
| --- | --- | --- |
| An end-to-end test, on a machine with a load average of 50 | 117 ms | The worker was a few seconds old |
| Another, at a load of 100 | 168 ms | The same |
| A sixth of the fleet: two workers on one virtual machine, with 10 to 28% of its time stolen | About 100 ms | Nothing over 20 ms in the heartbeats |

The second rule, three times the jitter that observers see, was already in force for the last of these and did not
help. A hypervisor's stalls have no lead-up in the heartbeats. They do have one in the kernel's counters, so a worker now
reads its machine's stolen and idle time, and asks for the slow rules if either was bad in the last 30 s. A worker under 5 s old gets them too.
The consequence is plain: **on noisy virtual machines there are no quick verdicts.** The limits of 4% and 10% are
read off those few runs, and have not been tuned.

**We guessed that a verdict's stall should teach nothing at all.** It must not excuse the same worker, or a
stutterer would be moved once and never again. But it does say something about the fleet's machines, so it counts toward the figure for two hosts.

**We guessed that suspects should count toward a mass silence.** A suspicion lasts 30 ms, and the guard that it would raise lasts 3 s and
delays real verdicts. Suspects on several hosts only switch the quick rule off.

## From a switch to a time

The rules above were a switch: 4% stolen or under 10% idle in any half second, and the slow rules applied for 30 s. That was
off more often than on. Three pauses of a worker with a room of 1,500 were claimed after 300, 125 and 301 ms, and nothing said why.
A takeover itself can fill a machine for half a second, so one failure switched the feature off for the next. And a stuttering
worker earned the longest wait by stuttering, so it was never moved.

Now the worker measures the gaps between its own heartbeats, and reports how long it may stand still. The store no longer tracks
stalls at all, every node has the same figure, and a slow verdict names its cause in the log. A full machine counts for 2 s and not 30, since
contention for a core shows while it lasts. A stall that ended in a verdict does count now, because a stutterer is drained for what it is.

**We guessed that stolen time alone could justify more than 300 ms** (commit e5bc46b). It gave four times the worst half second's loss, up to 450 ms.
The next benchmark happened to land on a host that stole 6 to 21%:

| Pause of a worker with 2,000 to 3,700 people, four a run | Claim, p50 | Gap, p99 |
| --- | --- | --- |
| Stolen time may give 450 ms, on that host | 444 to 456 | 666 to 1,233 |
| As it is now, on a quiet host | 63 to 82 | 209 to 321 |

The first row is slower than having no observers. Stolen time now gives 300 ms at most, and only a stall that was really seen gives more.
It also counts for a quarter where the observers are on the worker's own machine: when the whole machine stops they stop too, and report nothing.
So **a benchmark on one machine flatters a noisy host.** Separate machines that lose 15% in any half second still get the slow rules.

## Followers are asked, not told

A watched worker's heartbeats go to followers once a second. A follower's vote then needs something to start its clock. Observers' reports do that, but a worker
can be lost together with its observers. We weighed having followers probe every 150 ms, which costs two packets each time for ever. The leader
instead names the workers whose heartbeat is 150 ms late, and a follower asks those for one. That costs nothing while all is well.

## A drain from a worker that then fails

Over 0.1% of people were told of their new owner only after 410 ms. Their rooms had been claimed for balance just as the victim stopped, and
the successor waited 400 ms for its handoff state. The leader could claim again every room that had left the victim since its silence began, with no new message.
But it does not know whether the state arrived, and would give a crash's gap to a room that was running. So it tells the successors of the failure, and each decides.

## What separate machines showed

On lent virtual machines the wait is nearly always 300 ms, so a pause there is claimed after 313. We looked for room to shorten it. Two sixths of the fleet had only two stalls
of over 60 ms in four worker-hours, 69 and 86. But three runs with five workers on each small machine had 241, of up to 236 ms, though on average only 3% of the time was stolen.
Many came at the same instant on different machines. No healthy worker was failed as silent, and we left the rule alone.

One was failed as cut off: its machine's network was full, its link to one leader was silent for 1.5 s, and it was back 0.2 s later. That is about when TCP
retransmits for the third time. Answers to probes excused a link for only 1 s, and now do for 3.5.

## A store node's liveness traffic

Packets a second between one node and 60 idle workers, both ways and with TCP's own acknowledgements: a follower went from 3,760 to 390, and the leader from 4,430
to 1,350. That missed a quarter, since each heartbeat to the leader costs three packets. So a watched worker's are now 200 ms apart and not 150. The price is 50 ms
on the verdict for a worker that is lost together with its observers. The leader then had 1,050 (24%), and a follower 400.

## Where a takeover's time goes

A throwaway build had a timestamp at each step: 3,200 to 3,700 people onto one successor, through two gateways, on a quiet machine of 32 cores. Times are ms after the
claim's commit, and the range is over ten of twelve takeovers; the other two had a busy host.

| Phase | p50 | p98 | Floor | What the rest is |
| --- | --- | --- | --- | --- |
| Rooms loaded | Before the claim | | | It takes under 10 ms of the 35 between suspicion and claim |
| Rooms running | 6 to 15 | 12 to 21 | About 2 | Setting up each person's transport |
| The worker has answered the resumes | 9 to 21 | 20 to 28 | A round trip more | |
| Gateways have written to the clients | 20 to 31 | 31 to 56 | One more, and a write each | One reader handled a link's answers in turn. They are now handled side by side |
| Clients have read that | 28 to 48 | 52 to 106 | The same | The load generator |
| ICE is done | 38 to 87 | 82 to 153 | A round trip more | The same |

Before that come 70 ms for the verdict and 3 for the commit, or 6 to 8 in all for a kill. After it come the last frame before the fault and the wait for a keyframe,
which are up to 33 ms each. With 200 to 300 people on the victim, a pause's gap is 135 to 140 ms and a kill's 68 to 70. Those are the floors, so **all of the miss is queueing**.

We had expected the successor to be the bottleneck, and it is the smallest part. The largest is the generator, in which thousands of clients do at once what
each would do on a machine of its own. Its lag was 25 to 80 ms in those moments. A profile on a busy machine blamed two locks that a whole room shares. That was not cured.

A wait of 60 ms in place of 70 would gain 10. We did not try it: an overloaded machine's control process was once silent for 59.

## A hundred wrong suspicions

`wrong-suspicion.yaml` cuts a worker with 685 people off from the other servers for 45 ms, a hundred times. No packet was lost, no keyframe was sent, nobody was failed, and the
longest gap was 79 ms, or 89 for a bystander. A smaller run showed that it bites: 20 cuts raised 23 suspicions at the leader, and 166 rooms were loaded for nothing.
An earlier run was void, as its machine stalled for over 200 ms. That failed nobody either.

## The half hour

Twelve workers with 24,000 people ran `bench/half-hour.yaml` on separate machines, with 1% loss between servers. On four of them, six busy loops took the CPU for 50 to 250 ms
every 3 to 9 s. The first release ran beside it on machines of its own. One run each:

| | Commit 1e9c997 | First release |
| --- | --- | --- |
| Healthy workers failed | 0 | 0 |
| Stalls of 60 ms or more | 36, the longest 167 | Not measured |
| Frozen, person-seconds | 35,164 | 116,689 |
| People with a gap of 300 ms or more | 1,502 | 2,000 |

The last two rows are confounded: one of the first release's client machines had 38% of its time stolen, against at most 8%. Both runs exit 1 for those gaps.
Ours were on the four workers with the neighbour, and **those were not drained.** Some 1,200 bursts showed as only 36 stalls, probably because the kernel runs a thread
that mostly sleeps, like the heartbeats', well before a forwarding loop. One burst in 6 s would not be a stutter anyway, and four of twelve are too many to empty.
Counting the loops' own delays over a longer window is the next step. 918 rooms moved for stolen time in that run, which is why that is now averaged over 6 s and not 3.

## Earlier runs against the first release

These are of commit e10a0e4, before the changes above.

It and the first release took three turns each on an otherwise idle machine, each with its own simulator and client. The scenarios are
`recovery-light-pause` and `recovery-light-kill`, cut to eight faults, which hit about 3,200 and 2,400 people each. Every run is listed.

| | This version | First release | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Pause: gap p99 | **238, 225, 247** | 590, 535, 526 | **0.44** | 180, or 0.36 |
| Its audio | 219, 206, 217 | 561, 505, 475 | | |
| Gap p99.9 | 468, 471, 471 | 632, 577, 536 | | |
| Bystanders' gap p99 | 63, 64, 63 | 90, 63, 93 | | |
| Kill: gap p99 | **149, 147, 3,400** | 244, 182, 175 | **0.82** | 120, or 0.7 |
| Its audio | 123, 123, 2,171 | 170, 133, 124 | | |
| Bystanders' gap p99 | 68, 61, 64 | 132, 71, 72 | | |

- Six more kill runs had a gap p99 of **205, 161, 185, 3,400, 156 and 159**, the first three on a busy host.
- **So two kills of 72 took 3.4 s, which breaks P6 and failed their runs.** The machine was quiet both times. In the one whose phases were kept, the claim took 10 ms and
  clients were told late. That fits a stalled link from a gateway to the new owner, but the cause is not proven.
  Gateways replace a silent link after 1.2 s. These runs were made without that, and have not been repeated.
- After a pause, over 0.1% of people are told of the new owner only after 410 ms or more. That is not traced either.
- The first release's first kill run had a busy host.

With a room of 1,500 (`recovery-all-hands`, cut to three faults of each kind, on a busy host), three runs passed. Their gap p99 was **486, 488 and 477** for a pause,
and **203, 179 and 179** for a kill. The pause is about what waiting for heartbeats would give, and is not traced. The first release's figures in those turns were not kept.

## The last runs

Each of `scenarios/bench/recovery-*.yaml` below was cut to five kills and five pauses, with two workers, and the builds took three turns each under one simulator. Cells are each run's gap p99 in ms.

| Scenario | Fault | People hit | These commits | First release | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `light` media | Pause | 3,600 | **226, 226, 220** | 569, 535, 535 | **0.42** | 180, or 0.36 |
| | Kill | 2,300 | **165, 145, 146** | 171, 143, 151 | **0.97** | 120, or 0.7 |
| With a room of 1,500 | Pause | 3,100 | **223, 223, 215** | 537, 537, 541 | **0.41** | 180, or 0.36 |
| | Kill | 2,800 | **147, 170, 165** | 176, 178, 206 | **0.93** | 120, or 0.7 |

With the room of 1,500, the first release's kills hit only 2,200 to 2,400 people. With 200 to 300 people hit, a pause took 140 and a kill 70.

The table has commits aab1fd3 (the room of 1,500) and 89e6380 (`light` pauses). The `light` kills of 89e6380 were slower than the first release's, with a gap p99 of 166, 176 and 168 ms against 155, 134 and 137 (a ratio of 1.23), and hit
2,950 people against 2,290. Our rule against oscillation had kept the larger rooms from moving to each replacement, and commit 0a59792 mends that. How much of the difference it explains is not known.

The runs meant to show it, and `hd`, fell on a host that stole up to 53%. Only the first release's first kill run passed (p99 151, at 2% stolen). Ours had 1,208, 5,816 and 4,088 ms at 5, 36 and 53%,
and its others 6,062 and 9,634 at 34 and 51%. No `hd` run of either build passed. Our first did hit 2,370 people, as intended. From 34% stolen **both builds failed healthy workers,**
and ours refused joins as full. The first release dropped calls in two runs, and ours in none.

The `light` kills were then repeated on a host that stole under 1%. Commit 4fa1ae9 and the first release took three turns each, of five kills, under the former's simulator. These are all the runs, and each exited 0.

| | Commit 4fa1ae9 | First release |
| --- | --- | --- |
| Gap p99, ms | 165, 145, 146 | 171, 143, 151 |
| The worst kill's | 173, 155, 150 | 175, 148, 160 |
| Audio's | 116, 105, 108 | 144, 115, 129 |
| Bystanders' | 77, 70, 88 | 83, 67, 65 |
| People hit by a kill, on average | 2,355, 2,333, 2,332 | 2,319, 2,329, 2,332 |
| Seconds that the 32 cores waited for the host, in a run of 40 | 9.6, 2.0, 0.3 | 6.9, 1.1, 2.1 |

Both builds now hit as many people. The ratio of the medians is 0.97, which is within the spread of the runs, so a kill is no faster than in the first release and still misses its target.
