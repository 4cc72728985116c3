# The list of shards, committed in every shard

Shards are now [added under calls](shard-growth.md). The seals below remain for taking one out.

## The problem

A room's name is hashed to a position in a list that lived only in each process's flags. A shard with rooms refused other lists. An empty one had nothing to go by, so three places voted:
the oldest link decided who was refused, most workers decided who could make a room, and the youngest worker broke ties. Epochs were lifted by the clock whenever a shard guessed that the list had changed.
A shard that was left out could not object at all. See [bug 603](bugs/603-list-of-shards.md).

## The design

Each shard commits the list: a version, the stores' ids in order, their addresses, the last 16 lists, and an epoch floor.

- **The shard checks names, and not callers.** It answers a question about a room only if its own list hashes that name to it. We first meant to put the list's version in every call.
  But a caller picks the shard before it sends the call, so the version would have had to travel through the gateway with that choice. The hash needs no such care, and a later design can
  replace that one function with a finer rule.
- **The process compares lists.** The leader sends its list before its first heartbeat. A process that has no ids in its settings learns them only as shards answer, so the store could not judge its hello.
  If a silent shard leaves open whether the settings are the present list or an earlier one, the process takes the present list. The silent shard may have been switched off for good.
- **A process takes a new list as it runs.** Shards that keep their position keep their links, since the store takes a closed link for a dead worker.
- **A change seals every shard, and one commit in the first shard decides it.** After that commit any process passes the list on, so a command that dies leaves nothing that only it could finish.
  The first shard numbers each attempt. Without that, a late undo of one attempt could lift another's seal, and a room could be made in a shard that was about to lose its name.

## Options that we did not take

| Option | Why not |
| --- | --- |
| Restart the role inside its process when the list changes | It is the least code today, when no call can exist at a change. But adding a shard under calls would have to replace it |
| Let the first shard change too | A change would need a commit point that neither list is sure to have. A shard's nodes can all be replaced, so nobody needs it |
| A `--gone` flag for a lost shard | Its meetings would end, and the epochs that it gave out would be unknown. Founding it again under its id lets its people rejoin, and it can be taken out once it is empty |
| Make the operator set the first list | `lantern dev` and `helm install` would need another step. The first list that all its shards accept is recorded instead, once `lantern init` has [given each its place](shard-place.md) |
| Move rooms under calls | Epochs, timestamps and proofs of succession depend on one shard's counter and clock. No known bug needs it |

## What failed

A gateway that named the three nodes of one shard as three shards used to be refused by the vote among its own links. Without the vote it was ready, and would have recorded a list with one store three times.
An existing test caught that. A process now refuses a list that repeats a store.

A test on real processes then found that a shard still took its first list from whichever process came first. We first left that to the runbook, and let the newer list win
as soon as a process brought it and the shard was empty. [The place of a shard](shard-place.md) has since closed the hole.
So that the newer list can win, a process that meets a list which is not its own keeps its links, and listens to the other shards. At first it hung up, and stayed refused for good.
A worker also sends that shard no heartbeats. Our test of this showed the shard placing a room on such a worker, after which it was never empty again.

## What it costs

- A command, and a wait until every shard is empty, which can be a day after a removal. That wait was advice before, and is now enforced.
- The list is in the header of every batch: about 60 bytes for each shard of three nodes with IPv4 addresses, and 8 for each shard of each earlier list. We did not measure its effect.
- A cluster may have 64 shards at most, since gateways and workers keep their state for each shard in arrays of that size.
