# Workers that run, but badly

## The problem

Only silence counted. A worker that was stopped for 250 ms in every second kept its rooms, and its people froze for a quarter of the time. In a sixth of the
fleet, one worker with 31 to 47% of its time stolen caused nearly all of the bystanders' gaps. In `grey.yaml`, 26 people whose rooms alone could not reach
their worker waited out the whole 12 s. And three guests on a quiet worker could have it failed, by saying that they could not reach it.

## One rule: drain, and do not fail

A sick worker can still hand its rooms over, so nothing is gained by fencing it, and a drain loses no packet. That makes a wrong finding cheap, which in turn
lets weak evidence count: a worker's own word, or its clients'. Clients can therefore no longer fail a worker at all.

| Symptom | What we weighed |
| --- | --- |
| Stutter | Total stalled time would take one long pause for a stutter. So the longest stall is left out. 180 ms in 2 s finds 250 ms stops at the second, and 90 ms stops at the third |
| Stolen time | A fixed share would drain a whole fleet of noisy machines in turn. It must also be twice the median worker's |
| Clients out of reach | Judged for each room, by two people and a majority. One person would let a firewall move a meeting |

Rooms that are out of reach have no media to lose, so they ignore a drain's pace. In virtual time a zone of four full workers is emptied in one step.
If the room's own network is at fault, moving does not help, and the wait grows fourfold each time: four moves in the first two minutes.

| One run each | Before | After |
| --- | --- | --- |
| `stutter.yaml`, gap for each fault | 311 and 156 ms, again at every stop | 137 and 140 ms, once |
| `grey.yaml`, 30% of a worker's rooms cut off from it | 12 s | 938 ms, most of it the clients' own wait |

On a steady machine the first stop of a stutter is simply a quick verdict, and that is what the first row shows. The stutter rule
keeps rooms from coming back, and covers the machine that had earned a longer wait.

## What failed

- **A stutter by itself.** At a load average of 110, two end-to-end tests failed because rooms went from one stuttering worker to another on the same host.
  The two took turns, so the rule against many sick workers never saw both. A stutterer's longest stall must now be twice the median worker's too.
- **Rescuing each room at its first report.** With four workers of twelve cut off from their clients, rooms were claimed after 0.8 s and had media only after 2.8 to 3.8.
  The first worker to be emptied looked well and idle, and got the rooms of the other three, which then waited for their second try. Such a worker now gets no rooms
  for a minute, however many there are, and a rescue waits 150 ms for the other gateways' reports.
- **Believing clients twice.** In a sixth of the fleet, a room of 1,500 was given more media than its clients' machines could take. Each of its workers in turn looked
  impaired and was emptied: five moves of that room, and 1,029 of others. A room that has fled once now stays, and does not count against its next worker, until it has fared well there for a minute.
- **Counting only those that are sick now.** An emptied worker looks well, so on noisy machines they would all have been emptied one after another.
  Those that are being kept empty count toward the fifth. We found that by reasoning, and it has a test.

## A third of the fleet at once

`zone-loss.yaml` takes four workers of twelve and a gateway. Cut off from their clients, their people had media again within 950 ms at p99, where it had been 2.9 s. Paused,
within 708, which misses the aim of 600: the claim came at 310, but those behind the paused gateway were told only at 590 to 660. Clients have since been changed to ask a quiet gateway sooner, and the next run had 533.

## Stolen time alone empties no worker

The rule above emptied a worker whose machine lost a quarter of its time. In a tenth of the fleet that made 1,600 to 4,000 moves in each run.
Every machine of nine such runs had logged its stolen time and its longest stall each second, so we could ask what stolen time foretells. These are the 315 logs of machines without workers, which nothing emptied.

| Stolen, averaged over 6 s | Seconds seen | Share of the next 15 s with a stall of 60 ms | Of 150 ms | Stolen in those 15 s |
| --- | --- | --- | --- | --- |
| 10 to 15% | 5,106 | 0.10% | 0.02% | 12% |
| 25 to 30% | 1,143 | 0.14% | 0.03% | 23% |
| 40 to 45% | 188 | 2.4% | 0.35% | 34% |
| 55 to 60% | 44 | 12% | 3.5% | 50% |

At a quarter the time goes in slices of a few milliseconds, and a machine is no worse than its neighbours.

| Option | Result |
| --- | --- |
| Empty from 25% | It would have struck 141 times in the 270 logs of workers' machines |
| The same, averaged over 30 s | 23 times, by the same logs. It comes too late for a real burst |
| Empty from 40% (a457b6cd†, removed by 8f186211†) | 25 times by the logs, and no move in a tenth. But the whole fleet's machines were noisier, and it moved 9,719 rooms |
| **From 40%, give it no new rooms. Empty it only if it stutters or its clients suffer** | Chosen |

Emptying also fed on itself. An empty worker's machine loses less time, so after its minute it looked well, was [filled to the brim](bugs/830-shards-overfilled-an-empty-worker.md), and was emptied again.

The price is that rooms stay on a bad machine until somebody has suffered there. In the later runs of the whole fleet, workers on machines that lost 35 to 55% of their time stood still for over 300 ms, and were failed with people on them.
The first run had no such verdict, but neither had it such machines. So we have not measured that price.
