# Adding a shard under calls

## The problem

A name was hashed modulo the number of shards, so one more shard moved most names. [`lantern shards set`](shard-list.md) therefore demanded that every shard be empty.
An operator had to end all meetings, delete all saved rooms, and wait up to a day for the last removal to lapse.

## The design

**A name has a chain of shards.** The first is the one that the old hash picks among the list's *base* shards. Each shard that is added later, as the nth, joins the chains
of one name in n. So names only ever pass to a newer shard, and the old shards exchange none.

**Three rules keep a name in one shard.** Each shard applies them from its own log alone.

1. A shard answers for a name for as long as it has that name's log or its saved room.
2. A shard that has neither, and is not the last of the chain, says that the name has *passed on*, with its epoch floor. It can never make that name again, so the answer stays true for ever.
3. The last shard takes a name that it does not have only with a *clearance*: those answers from all the earlier shards. It starts the room above their floors.

The gateway asks from the last shard to the first, and stops at one that has the name. If none has, it asks the last again with the clearance. Since the facts in a clearance never become false,
it needs no lease, and a gateway may sleep for any time between two questions. No list of kept names exists: the log or the saved room is itself the record.
A clearance also says how long ago a join of that name was refused, since the new log must turn that join's other copies away.

**The command commits two lists,** each by one commit in the first shard, which decides between two operators. Any worker or gateway passes a list on.

1. The new shard is *pending*. It has no names, and everybody links to it. Giving the command the old list takes it out again, even if it is dead.
2. Once it hears every worker and gateway that the first shard hears, it gets its names. A wrong address or a firewall therefore costs no call and no join.

**A list names its series.** Additions keep the series, and a shard takes any later list of its own series, whatever it holds. Taking a shard out begins a new series, which still needs empty shards.

## After a restore

If most disks of an old shard are restored, it may have a name again that it had passed on. No rule inside that shard can know it, so the later shard wins everywhere else.

- Gateways ask the later shard first. One that finds a name in two directories has the earlier shard delete its log and saved room.
- A worker takes no room from a shard that comes before the one for which it last ran that name.
- A shard that has gone back to an earlier list makes no room while one of its workers has named a later list. That worker gives it the list at its first heartbeat.

One case is left. If every worker and a gateway also restart with the old settings, nothing that they reach knows of the new shard, and they can make a room that it has.
That room is given up when any server brings the list.

## Options that we did not take

Only the chosen design was built. The others were set aside by argument.

| Option | Why not |
| --- | --- |
| Hash modulo the new count, as before | Going from three shards to four would give three names in four another shard, and old shards would have to clear names for each other in both directions |
| Give the new shard a list of the names that the old ones keep | A million saved rooms would be copied, and every gateway would need the list. It is a second record of a fact, and must be kept in step as logs go |
| Let the new shard's leader ask the old ones | Shards have no links to each other, and a leader's round would wait for another shard. Gateways have those links already |
| Ask the chain from its first shard | It saves one commit in three. But a restored shard's old saved room would then hide the present one, which a shard that lost nothing has acknowledged |
| Move a saved room when it is next used | That is a transaction over two shards. A late copy of the import would bring back a room that was deleted, so it needs tombstones too. It is the next thing to build if apps turn out to keep most meetings in old saved rooms |
| Let an old shard say once that it keeps no more names | New rooms would then no longer need it. One saved room prevents that for 90 days, so the slow path would be needed all the same |
| One list, with no pending step | For the first moments the new shard would know of no worker, and refuse rooms as full. With a wrong firewall it would do so for good, and the step cannot be undone |

## What else had to follow

- **A name no longer says where a room is.** An owner takes its shard from the `Assign`. A gateway's room takes that of the claim that it follows, from a directory, an answer or a ticket.
- **Eras belong to a store.** A new shard's era is later than every epoch of an old one. So a client who slept through her meeting's end would have looked like somebody whom that era had lost, and been brought back. A session now remembers its store.
- **Each shard has its own clock,** so a command's first try is dated again if its room turns up in another shard.
- **A worker's hello outlasts the list.** The placer shares a worker's pace among the shards, so their number now comes in each heartbeat.
- **Taking a list used to make gateways look up every room, and workers send every shard all their rooms.** That cost nothing in an empty cluster. Both now do so only for rooms whose shard has gone.
- **A new store owes the app an `events.lost`.** One that has never had a name has lost nothing, so it drops that when it becomes pending.
- Drains and cordons needed nothing, since a worker's heartbeat tells each shard of those in the others.

## How it is checked

`TestRandomSchedulesOfAddedShards` runs real leaders, logs and searches for five stores. Searches sleep between their questions, lists arrive in any order, operators act on stale lists, and leaders are lost before or after a commit.
After every commit it checks that one shard at most has each name, and that epochs rise. It also checks that no search misses a room which was there throughout. 240 seeds take about a second. Six mutants each break it or the schedule of a restore.

Its first run failed, because its operator gave names to a store that had no list yet. Such a store takes itself for a cluster's only shard, and said that a running room did not exist. The command never does that, and no gateway asks a shard before it has the list, so we corrected the simulated operator.

The simulation has no gateways' sessions, and not the command's own steps. `internal/e2e/growth_test.go` has those on real processes, and the audit's `--growth` is an outside check.
The Helm and kustomize files were only rendered and parsed. We did not time a room's creation in an added shard, or add one at the peak.

## What it costs

- A room that an added shard makes takes three commits, and one more for each further shard of its chain. So does a question about a name that nobody has.
- Such a room cannot be made while an earlier shard of its chain is down. The old shards go on answering one question for each.
- Saved rooms stay where they are, and so does their meetings' load.
- If an old shard loses every disk, the names that it kept pass on, and their meetings may end where they would have been taken into the new era.
