# Trying to break the fixes of bugs 600 to 616

## The problem

Earlier rounds fixed bugs case by case, and each fix was tested only by its author. Many of those fixes made new bugs. This time each fix was attacked
as it landed, by a tester who wrote none of it.

## The method

1. Read the diff, and ask which neighbour its author had no reason to think of: another fix, the last release, or a second fault.
2. Play that on real processes, each in a network namespace of its own, through the command line, the admin API and the Go client only.
3. Where a fix has a rule that fits in a few lines, write that rule as a model, and compare many random rooms with it.

| Bugs | What was played | Result |
| --- | --- | --- |
| 600, 601 | Over 300 rounds in which one disk was emptied or rolled back, and any subset of nodes was killed during its replacement. In half of them each node started as c2244db or as the new build, at random | The store always healed by itself, and lost nothing |
| 602 | Two clusters with the same credentials in each client's list, under five faults | One find |
| 603 | 120 rounds of `lantern shards set`, killed at random and run twice at once. A first shard that is founded again | One find |
| 604 to 606 | Over 30 restores of 60 random rooms each, with sleepers, removals, ends and second devices. Declared or not, with the fleet running, killed or paused, and before, across and after the end of an upgrade | Held. One find in the upgrade |
| 607 | Upgrades, rollbacks and `upgrade finish` under recorded calls, with old and new clients, in any order, and with faults in the mixed states. A stop and start on the data of both earlier releases | Held |
| 608 to 613, 615 | Recorded calls under partitions, with keyed calls repeated at any gateway | Two finds |
| 614 | 19,000 calls on 60 rooms against a model of the manual, under faults and power cuts | Held |
| 616 | 150 rooms that flood store nodes of 256 MiB, while an owner and the leader are killed. Full disks were not tried | Held |

## The finds

All six were fixed, and each fix was checked with the scene that had found the fault.

| Find | Why its author missed it |
| --- | --- |
| With a new gateway and an old worker, a keyed 404 that was repeated ended the next meeting | The decision had moved from the gateway to the owner, and an old owner does not make it. The two tests that would have shown this had been deleted as obsolete |
| 9,000 keyed 404s pushed an earlier key out, and its repeat ended the next meeting | One fix began to log 404s while another was still adding the limit on keys |
| After a first shard was founded again, a process with an earlier list of shards gave it that list. The other shard's locked rooms opened | An earlier list was harmless only as long as the first shard remembered the present one |
| Webhooks' `era` fell and rose again in the upgrade of a cluster with two shards | c2244db reported an epoch's upper half, which is above the era only with several shards. The upgrade tests had one |
| Another cluster's gateway ended a call, if it started in its own outage and had a room of the same name | It could not yet know its store, and mixed two clusters' tickets |
| A goodbye was lost if its gateway was cut off together with the owner | The gateway's eviction of its clients also ended the sessions that only held a goodbye |

None lay in a fix's own rule. Each needed an upgrade, another new feature or a second fault, so that is where the next check should look first.

## False alarms

- After a second restore of one copy, people who had rejoined since the first were ended as lost. Their new stays were in the part that was lost, so that is the accepted price.
- After the loss of every disk and every server, a sleeper whom her phone had replaced came back. Nothing was left that knew better.
- Removals under the first release let people back in after the upgrade. That release kept nobody out either.
- Two older soaks failed on rules that the fixes changed. A founding now announces `events.lost` for all rooms, a saved room answers 200 between meetings, and a meeting starts
  with saved metadata. The first correction of that last rule was still wrong, because no feed shows a change between meetings. Each such value was then traced to an admin call that had got 200.

## Left as it is

A meeting with an `empty_timeout` of 45 s ended after 63 s, when its owner was last killed about 30 s into the wait. It errs toward keeping the meeting, and the cause was not looked for.

## What was said to be impossible

Four known issues were argued to have no fix. They are now limits in [promises.md](../docs/promises.md). Two of the arguments claim too much.

- **Damage that most of the first release's disks share** is not always invisible. etcd's write-ahead log has checksums, and still holds the newest batches, so the import could compare those.
  That would miss older batches, and damage that spread by a snapshot, which is how most disks come to share any. It was not built.
- **A replay of a stream that began just before a crash** does not need a handshake for everybody. A successor could ask for new keys only from those who had a live track with a layer that the log lacks.
  That would also hit simulcast layers which had never started, and two other replays would remain. It was not built.
