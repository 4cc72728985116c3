# Evidence that a log has gone back is one pair, and always counts

## The problem

Three bugs lost locks although every worker ran on: [4020](bugs/4020-stale-marks.md), [4021](bugs/4021-a-second-restore-from-a-longer-log.md) and what was left of [2632](bugs/2632-a-test-raced-with-the-roll-call.md).
In each a server knew that commits were gone. The leader compared that knowledge in two pieces, read it from a heartbeat that lagged, or did not ask for it, since nodes that resume from marks hold no [roll call](roll-call.md).

## The pair

A server's generation and revision are now compared with the kept log's as one ordered pair. `shards.Testimony` keeps it, for real servers and simulated ones alike.

We had meant to put the pair into every acknowledgement. That is the store's hottest message, and it proved needless. A room that the log has is judged by its owner's position, and one that it lacks by its `Assign`.
A generation can also rise within a lineage, when a shard takes another's floor. The leader now sends a heartbeat at once then, which comes before any later acknowledgement.

## Stale marks

| Option | Verdict |
| --- | --- |
| Erase the marks of a node's other disks when it starts | It covers empty disks on the same machine, and no spare machine |
| Compare logs whenever a whole quorum has resumed | With a zone down, two crashes would stop the shard, which marks are there to prevent |
| A witness ends a resumed run, and a run that began with a comparison ignores it | Its node then joins the other stale ones under a new ID, no longer counts as resumed, and may lead |
| **A witness ends any run, and a comparison names its lineage above every witness's** | Chosen. A fast clock then causes one comparison, and not one after another |

`witness.pml` is the model. It has three nodes that may all leave marks behind, one worker and three lineages, and each of its three rules is needed.

We first built two more rules, and took them out when their mutants broke no test. A node asked its peers before it trusted its mark, which cost up to 200 ms at each crash with a zone down. Its first survey comes before any election anyway.
And a node ended its run in the moment when a server told it. The leader only has to fall silent in that moment, and its next survey does the rest.

## What the review found

A model that had not written the design read it.

- A node of the last release would name a lineage without regard to witnesses. So a waiting node reports their lineage as the highest term that it has heard of, which every release already names above.
- With a slow clock, the first worker to greet the leader would undo an operator's `lantern recover`. So a server names its lineage in its `Hello`, which waiting nodes hear too.
- Stale nodes that serve before any witness is heard can take a later generation from another shard. The witness is then written off. We left that, as part of the limit below.

## What is left

Nothing shows that a mark is stale until a witness is heard. If the old disks have served by then, and a peer brings the later lineage, the store goes on from that peer's log, and theirs are set aside.
After a clock was set back, a disk or a sleeping server from an abandoned lineage stops a running shard, as one from an abandoned era already did. With a zone down, that takes an operator.
