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

## Not done

- The half hour with 1% loss and a noisy neighbour, and a hundred forced suspicions on real processes. The seeded simulation does force them.
- A worker whose time is stolen is not drained for that. In the sixth of the fleet, one with 31 to 47% stolen caused nearly all of the bystanders' gaps.
- Reachability is still judged for a whole worker, and not for each room.
- A store node's liveness traffic was worked out, at a quarter, and not counted.
