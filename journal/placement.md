# Where rooms go

## The problem

A room is placed when its first person joins, and its cost is known only minutes later. Load reports
lag by a second, while hundreds of rooms can arrive in that second, or 150 in one millisecond when a
worker dies. Placing each on the least loaded worker sends them all to the same one.

Others report the same. In Teams, bursts of arrivals and calls of uneven cost overload some servers,
and prediction with migration cut the participants on hot servers by 2.5 times (arXiv 2508.00426). In
Shard Manager, planned events outnumber failures by about 1,000 to 1 (its abstract), which is why
drains got as much care here as takeovers. We can move a room without loss, so we predict little and
correct afterwards.

All figures below are from the tests in `internal/placement`, which play a fleet in virtual time with
3,000 seats a worker. "Without" means that we switched that one rule off and ran the test again.

## One number for each worker

*Fill* is the larger of two shares: seats, and load. Both count the rooms that the placer has assigned,
whether or not a heartbeat shows them yet. The load of people who are not yet reported is projected
with the whole fleet's cost for each seat.

We worked through two simpler forms and built neither. Each worker's own cost for each person is
unknown for an empty worker, just the one that a storm will pick. Ignoring load below some threshold
puts a cliff in the ranking: of two survivors at 49% and 51%, the first gets everything.

| Rule | With | Without |
| --- | --- | --- |
| A new room counts as 6 people, fading over 3 s. 600 empty rooms arrive at once, and one of 3 workers has 60 people | Each gets 180 to 220 | 121, 240 and 240 |
| Recent growth counts three times. About 5,000 people join 450 rooms in random order; busiest worker over idlest, 5 seeds | 1.02 to 1.07 | 1.06 to 1.23 |
| Neighbours leave a worker that is 70% full. A room grows to 1,500 in 10 s, unannounced, beside 1,500 people; the most on that worker | 2,070 | 2,805 |
| The same, for the growth rule alone | 2,070 | 2,340 |

In a takeover, rooms that arrive together count twice. The cost of 2,000 people resuming at once is
not their steady load, and an empty worker would otherwise get all of it.

Trying every worker for every room is cheap enough at 300 workers, so there is no sampling of two at
random, and the same inputs always give the same plan. A step with nothing to move takes under 0.1 ms with
300 workers and 40,000 rooms (`BenchmarkStep`).

## Spare capacity

Seats for the largest host are kept back from new rooms. Taken literally, that admits nothing on one
worker or on one host, and half on two. So the reserve is at most a third, a single host plans for the
loss of a worker, and a single worker for nothing. Takeovers ignore capacity altogether. [admission.md](admission.md) extends the reserve to load.

## Drains and upgrades

A drain is paced by people as well as rooms, at both ends, so that 25 draining workers do not converge
on one fresh one. 150 rooms of 13 leave in 1.23 s.

A rolling upgrade of 24 workers, three at a time, made 2,700 moves of 2,400 rooms: only the first
wave's rooms moved twice. We expected the preference for young workers to be what achieves that. It is
not: without it there were 2,715. A replacement is empty, and wins on fill alone. The preference stays
for waves that overlap or are uneven, which we have not measured. It goes by uptime, as reported by the
worker, so it needs no order among builds and serves a rollback too. Evening out is suspended during a
wave, since it would send rooms back to workers that are about to go.

**A wave is really a queue.** In the whole fleet each wave of 25 took 26 s, with one worker finishing every second. Every
drain wants the newest empty worker, and waits for it. We tried letting a room take a destination 20 points worse if the best was
busy. In virtual time that gave 2.6 s against 2.8, since an empty young worker is better by far more than that, and it was removed.
All 300 would take over 5 minutes.

The queue feeds itself: workers finish one by one, so there is only ever one empty replacement. A drain whose best destination is busy now takes any
idle one that would stay under 70%, or within five points of the mean. The drains of a wave then end together, and the next wave finds 25 empty workers.
In virtual time, with three shards, waves of 25 out of 100 took 2.5 to 3.3 s, and 1.28 moves for each room.

That was too eager for real machines. In a sixth of the fleet the worst gaps came 280 to 380 ms into a wave, when every drain began with its largest room, and one worker
took 650 people in 30 ms from different shards. So the fleet as a whole now moves at the pace of a twentieth of its workers, and rooms of
over 100 go to their shard's home workers, which no other shard is filling. Waves of 25 out of 75 take about 6 s. A floor of one worker's pace slowed the
filling of added workers, so it is three.

The next sixth still had 54 people at 222 to 254 ms. Four workers of one four-core host had restarted together, were the emptiest, and took 6,900 people
in 1.3 s, while they also shook hands with every gateway. We had paced workers, and what they share is a host. A host now takes rooms at one worker's pace, and a
worker takes none in its first second. A drain that has only just begun waits for that second, or a rollout that goes one by one would miss each replacement.

## A rollout that clients cannot reach

A worker says when most of the people who were moved to it never arrive. Failing it is not enough, for two reasons that we found in turn.
Every new worker has the same fault, so the rule against mass failures protected them all, and it now does not apply to a worker's own word.
Then, on six workers, five were replaced before the rollout halted: the bad worker's rooms went to other old workers, the stopping one
exited, and the loop went on. So those rooms now go back to the worker that gave them, and no drain proceeds while such a worker runs.
The price is that two guests who block a fresh worker's address can pause drains until an operator stops it.

## Balancing

A move is lossless but not free, so there are two triggers, both with a second of patience: real load
beside a worker with under half of it, and a nearly full worker beside a lighter one. A room moves only
if that cannot reverse the gap. When 12 workers joined 6 that were 65% full, the last of them had 400
people after 4.1 s. It settled between 494 and 962 people a worker, and nothing moved in the next minute.

Under a CPU quota that was not enough: the load jumped, and 48 rooms made 139 moves in 30 s. No projection can be right if the signal is wrong, so the
cure does not depend on it. For 30 s a room that was moved for balance stays, and the worker that gave it takes none. With a load that jumps
tenfold from worker to worker every 3 s, 48 rooms now make 30 moves, and none makes two.

That rule first applied to every destination. After a kill, the replacement could then get only the rooms that had not just moved, which were the smallest. A
worker that has started since a room's last move is now exempt.

The largest room never moves for balance. That one rule is all that "make space for the all-hands" needs.

## Shards that cannot see each other

In the whole fleet one worker held three rooms of 1,500, one from each shard, in both runs. Each placer
is deterministic and saw the same fleet, so all three chose the same emptiest worker at the same moment.
A heartbeat cannot prevent that: a room of one person says nothing until it has grown.

Each worker now has a *home* shard, its id modulo the count, and seems a quarter fuller to the others.
Placers then disagree without talking. It is a preference and not a cell: any shard may use any worker,
so there is no membership to manage, and a shard with few home workers overflows.

| 12 workers, 3 shards (`shards_test.go`) | No home | 1.15 | 1.25, chosen | 1.4 |
| --- | --- | --- | --- | --- |
| Workers that got three announced all-hands | 1 | 3 | 3 | 3 |
| Rooms away from home, of 720 | 480 | 203 | 99 | 51 |

The factor also bounds how uneven homes can make the fleet, which is why it is not higher. We expected 1.15
to keep nearly every room at home. It does not, since a shard counts its own new rooms ahead of themselves
and sees the others' only as they are.

We took 1.25 for the cure, and the whole fleet showed that it was not: there all 40,000 rooms open within seconds, and a
worker's rooms were split about evenly among the shards. A test with such a rush had 696 of 1,200 rooms away from home. A shard
now assumes that the others expect as many people on their workers as it does on its own. The table's 99 became 2, and in
a sixth of the fleet two killed workers had 170 of 171 and 124 of 126 rooms in one shard. What that saves at a leader was not measured by itself.

Rooms can still grow large side by side, so heartbeats count rooms of 500 or more, and all but one leave.
Six such rooms that began on one worker ended as 3, 1, 1 and 1 by balancing alone, and one to a worker with
this rule. We first meant to report the largest room's size. Two rooms of 1,500 then look like one.

Pace is shared too. An empty worker beside 30 with 1,500 people each took in this many people in its worst 100 ms:

| Both rules | Without a shard's share of the pace | Without the slower pace for balancing |
| --- | --- | --- |
| 75 | 150 | 150 |

In each case it had 750 after 10 s. Twelve added workers took load as quickly as before, in 4.06 s.

## Still open, from the whole fleet

In one run of 600,000 people no healthy worker was failed, and 50 were upgraded in 12 s. Two things were wrong, and neither is mended:

- **At least five unannounced all-hands began on one worker,** and four were moved off it during their rush. A new room counts as six people, so a worker that is emptier by hundreds gets every new room.
  Choosing at random among the emptier workers should part them. Announcing a room's size avoids it.
- **A worker whose host lost 160 ms in 250 again and again was given 1,500 people after its restart.** Its heartbeats showed one stall of 71 ms. Sickness goes by the machine's average and
  by the heartbeats' thread, so it misses what a single core suffers, and a new process starts with a clean record.

## What outlives a leader

A new leader forgot quarantine and probation. With an election before each crash, the planted room below
killed 600 workers in a minute, and an unreachable worker was given 67 rooms back within 30 s. We looked at
a field in the batch header, which needs a new store format, and at replaying each room's claims, which
cannot tell who was alone at each death. Claims are protobuf and are written at just the moments when
these facts change, so each now carries them. A failed worker that had no rooms leaves no claim, and is forgotten.

## A room that kills its owners

When a worker dies, all its rooms are suspects. Takeovers scatter them, so after the next death few have
been at both, and soon one is alone. We planted a room that kills its owner within 100 ms, and replaced
each dead worker at once. With no quarantine it killed 600 workers in a minute. With it, 11, in fleets
of both 4 and 30, and no other room was quarantined.

What failed:

- **Parting the suspects on purpose**, one to each worker in turn. It made no difference (11 deaths
  either way), and was removed.
- **Doubling the wait at every death of a quarantined room.** Browser tests that killed one room's owner
  several times in a row then saw gaps of 3 to 11 s, for failures well apart. Now only deaths within 3 s
  of the claim lengthen the wait.
- **Making a room wait beside idle workers.** Killing a lone room's owner every 2 s, as the meeting page
  invites, made it wait 210 ms at the third kill and a minute at the twelfth
  (`TestARoomBesideIdleWorkersNeverWaitsForKillsSecondsApart`). The wait protects other rooms, and an idle worker
  has none. Waiving it always would let an instant killer go through a dozen fresh workers in a second, so
  it is waived only if the last owner ran for a second.
- **Convicting on chance alone in small fleets.** For a room that kills slowly we multiply out how many
  innocent rooms would share its history, and convict below 0.001. With five workers, and the busiest
  killed 30 times, an innocent room met that bar, even with the odds doubled: placement and "the busiest"
  are not independent draws. So that rule needs eight workers, where setting one aside is cheap, and it
  never makes a room wait. In a fleet of 30 it found the planted room at the fifth death.

A room that kills slowly in a fleet of under eight is therefore not caught. A panic is a different
matter: the worker recovers and names the room.
