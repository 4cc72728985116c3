# Health apart from scheduling

**Problem.** `Placer` had 152 methods in 23 files. It decided which workers had failed or were sick, and also where rooms go, and any of its methods could write
to any field of a worker. A verdict unassigned rooms, counted crashes against them and began a back-off in one function. Work on grey failures, on cells and on moves all had to edit that one type.

**Choice.** Package `health` has the store nodes' `Observer`, and a `Monitor` that the leader keeps for its term. `placement` cannot write to a worker's health, since the fields are private.
It gets verdicts as data, and asks questions such as `Alive`, `Reachable` and `Sidelined`. `Monitor` knows of no room. It asks the scheduler eight questions, through two interfaces:
chiefly how many rooms a worker has, and whether the others could carry the fleet. `Placer` now has 109 methods, and `Monitor` 49. No threshold changed.

| Option | Why not |
| --- | --- |
| One state for each worker: healthy, suspect, avoided, evacuating or failed | The states are not in one order. A suspect that is also avoided is passed over for rooms now, and is a poor standby for a minute. A worker that gateways have lost is neither. Plans would have changed |
| Copy each worker's room count into the monitor at each step | The count changes within a step, as rooms are given new owners, and the choice of what to preload reads it afterwards. An interface is always current |
| One queue for the five kinds of move | Rescues, recalls and trials skip the standby's lead and have their own pace, so one queue would order them differently. It was not tried |

**Check.** A throwaway patch chained a hash over every plan and change of standby, and at every sixteenth step over the status, the census and every worker's standing. We ran the tests of `placement` and the seeded simulation before and after.

| | Checkpoints | Moves | Verdicts | Checkpoints that differ |
| --- | --- | --- | --- | --- |
| `placement` | 22,768 | 40,698 | 1,085 | 11. Three tests had reset a private field to stand for an election, and now hold one |
| `seeded` | 70,153 | 7,141 | 1,188 | 20, of one leader, with no move or verdict among them. Two runs of the old code also differ in that stretch |

One difference remains by design. A room's panic used to move the clock by which back-offs are read, and now that waits for the next step, at most 50 ms later.

The split saved no lines: the two packages have about 270 more than the one had, mostly the questions and their comments. The tests stay in `placement`, since nearly all of them follow evidence through to moves.
