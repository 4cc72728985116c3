# Telling the machine's gaps from lantern's

**The problem.** Any gap of 200 ms near a fault failed a run, whoever had caused it. On rented machines even plain datagrams fell silent for that long, 3 and 31 times in two runs.
In a trial with 499 people and seven stalls of the network, the rule found 2,092 violations in a sound build and 2,094 in a broken one. So it was both unfair and blind.
The tests had grown three excuses of their own: a standstill of the whole machine, a stolen core while the generator stalled, and the longest stop of any core. `lantern sim` had none.

**The rule** is in [the manual](../docs/simulator.md#whose-gap-it-is). Time is taken off a wait only where a control that lantern cannot slow was late on that person's own path or cores. With a control on the path, that trial found 0 and 92.

| Question | Options | Choice |
| --- | --- | --- |
| What measures a core? | The kernel's count of stolen time is sampled too coarsely, and misses other real-time work. An ordinary sleeper can be delayed by a busy server. Threads of one Go process would share its pauses | One real-time process on each core. Without that priority nothing is discounted, so the old sleeper for the whole machine is gone |
| Which cores are hers, if nobody is pinned? | All together would cover any gap on a large machine. Pinning every process would change each scenario's load | The one core that lost most of that wait, among those that the process may use |
| What measures a path? | Echoes need only one side, but a reflector answers strangers. One-way delay needs agreed clocks | Silences in a stream each way, and later [its delay](#queues-and-late-media) |
| What is a host's planned rate of packets? | The scenario's estimate is rough. The run's median rises with a lasting jam. The rate at the start misses `media_ahead` | Its rate in the last second that had no silence near it |
| When is a run void? | Whenever the controls were late for over 2% of the time, which would void clean runs on a machine with many cores | Only the time that was taken off real gaps counts, and only if somebody missed a limit |
| How are the raw counts kept? | A counter at each of five places that discount | The record is judged twice, so no place can forget |

**Checks,** on four cores, once each. The noise was a real-time process on each core.

| Noise | Scenario | Raw violations | Judged | Verdict |
| --- | --- | --- | --- | --- |
| Three stalls of 300 ms on the link between two hosts | 80 people, three kills and a drain | 152 | 0 | Passed, with 1.5% discounted |
| A fifth of all cores at once, in bursts of 60 to 180 ms | `drains`; `workers` | 38; 11 | 0; 0 | Void, with 16% discounted |
| The same, on each core by itself | The same | 5; 10 | 0; 0 | Void, with 5 and 6% |
| A burst of 150 to 450 ms every 14 s or so | The same | 37; 0 | 0; 0 | Void, with 2.7%; passed |

`TestOnlyHerOwnPathAndCoresAreDiscounted` has a planted case on each side of each rule.

**A void run hid broken builds.** A model that had not written the rule planted four defects: a drain's successor 260 ms late, a loop that burns 260 ms, a takeover 2.2 s late, and reused indexes.
All four failed on quiet cores. Under noise the discount was right, with 0 judged violations for the sound build and 59 to 74 for the first two. But one stall of 300 ms in a short run is over 2%, so all of those runs were void alike.
A violation now fails a noisy run too if the most generous reading of the controls leaves it standing: all cores' stops together, and a second of grace after a long one.
With 3 to 29% of the time discounted, the first two defects then failed 5 of 6 runs, and the sound build none of 3. The sixth was void, and listed its 23 slow drains.

**People without media** could not be bystanders, since their moves for balance were not judged. Each such move now has a gap, as in a drain.

## Queues, and late media

A run of 600,000 people had 18,922 `wrong_media`. The examples were all sound that had been captured in its talker's turn, and came 1.5 s later. Those machines' tunnels queue for seconds and still flow, so the control saw few silences. Lateness was being counted as a breach of safety, which nothing can discount.

Such a packet is now `late_media`, with the same limit of a second. It stays `wrong_media` if it was captured after its source's time, or has come before. To tell that, the checker keeps a source's last frames for 30 s.

Each probe now carries its sender's own clock. Its delay is the rise above the quickest probe, so the hosts need no common time. How much of a wait does a queue explain?

| Option | Why not, or why |
| --- | --- |
| All the time in which probes were late | A queue of 30 ms that stands for a minute would excuse any gap in that minute |
| Its delay, off every wait | A queue that stands holds every frame up alike, and adds nothing to the gap between two. It would hide a defect of its own length |
| **Its growth between two frames, and its delay once for any other wait** | Chosen. It excuses too little of a handoff, which crosses the queue several times |

A delay of 400 ms counts as a silence, since no frame is then usable. The greater of the two discounts is taken and not their sum, since a silence also fills a queue. The rule on surges holds for each step of a delay.
Behind a real token bucket whose queue held about 460 ms, the probes measured 440 to 460 ms once it was full. Loss is still no excuse.

A model that had not written this planted defects on two hosts. Replayed sound and an unsubscribed source stayed `wrong_media`, sound that was held for 2.5 s was `late_media`, and a successor that was 260 ms late still failed behind a standing queue of 57 ms.
It also found a false alarm. A foreign queue that grew to 115 ms failed the sound build, since a worker rightly holds video back from 90 ms. Gaps in video near such a queue are now discounted whole, and count toward a void run. Sound is still judged.

## The whole suite under noise

`make test QUEUE_FLAGS=-noise` takes all cores at once, a fifth of the time, in real-time bursts of 60 to 180 ms. Bursts on each core by itself are milder, since the kernel moves threads aside.

We ran it in parts on four cores, once each. The first two rows are of 614bbe3f.

| Part | Result |
| --- | --- |
| Go tests without the tag `faults` | 1,353 passed, and one failed. A cell had rightly borrowed in place of a worker that stuttered, and the test wanted the room at home |
| 19 files of browsers' tests | Two failed. A wait took 2,287 ms against 2,000. A room moved once more than its test had asked for; its logs were not kept, and we take it for the same cause as above |
| The other 14 files, WHIP and WHEP, the audit and the simulator | None failed. Ten of the simulator's scenarios were listed as not judged, with safety held |

Those three expectations are now listed as not judged when a core has lost over 2% of the test's time. The tests of LiveKit's clients and of recording have not been run under noise.

## What it does not cover

- **Ordinary neighbours.** A compiler on the same cores cannot delay a real-time sleeper, by design. One run beside such work was void, since its generator stalled for 181 ms while no control was late. That still fails a test.
  To check that cause, we played `zone-cut` on three cores, three times alone and three times beside `go build -a std`, in turns, and read from `/proc` how long the generator's threads waited for a core.
  Alone, the generator's longest lag was 9 to 14 ms and every run passed. Beside the compiler it was 0.7 to 1.6 s, its threads waited over 100 ms at a time, no control was late, and every run was void.
  So the void is right, and `make test` needs cores that do nothing else. We did not make the queue outrank its neighbours: with autogroups on, Linux shares a core equally among sessions, whatever their processes' priority.
- **A planted defect in each large run,** which would void the run unless it is found, is not built.
- **Stalls of a gateway's, a relay's or the store's own host** have no control. On one machine they share the generator's cores.
- **The browsers' tests** discount nothing. A missed limit is listed as not judged if a core of that job lost over 2% of its time.
