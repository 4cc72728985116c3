# A command gives each shard its place

## The problem

[The list of shards](shard-list.md) was committed, but a shard that had none took its first from the settings of whichever process reached it first. Real processes showed two results.

- The list grew from one shard to two, and the first then lost every disk and was founded again. A gateway that started with the old list of one gave it that list.
  The second shard's rooms were then made again in the first, without their locks and removals, and processes with the right list were refused.
- At a new cluster's first start, a process that named only one of two shards made that shard a cluster of its own.

Nothing that the empty shard and the stale process can reach knows better, and a founding that replaces a lost store looks exactly like a first one. So only the operator can supply the fact.

## The design

A shard answers for the names that hash to its position among so many shards. Those two numbers, its *place*, are all that keeps a room from existing twice.
The ids and addresses in the list only help processes to find the shards.

- `lantern init --shard 2/3` puts the place in the order to found, and the shard's very first batch commits it. There is no moment at which the shard runs without one.
  The founder keeps it in its stamp, so a crash before that batch does not lose it.
- A new id cannot have been in any cluster, so it is `1/1` by default, and a first installation needs no flag. With a given id the command refuses to guess, before it founds anything.
- A list from a worker or gateway can no longer move a shard, unless `lantern shards set` has sealed the shard for that. Without this rule, a process that had slept through
  a change could have passed on a list that once was committed, and whose version is higher than that of a shard founded again.
- Only the first shard is offered a first list, and a process that starts waits for it. If two stores were founded for the same place by mistake, one commit decides between them.

A shard from the previous release already has a place in its header, or takes one from its first process as that release did. Its settings need no change.

## Options that we did not take

| Option | Why not |
| --- | --- |
| A founded shard has no list, and serves nothing until `lantern shards set` | Every loss of a cluster's only shard would need a second command, with other credentials, in the middle of an outage |
| `lantern init` commits the whole list | The other shards' ids do not exist yet when the first is founded, and the command knows no address that workers use |
| `lantern init` reads the list from the surviving shards | It would have to be told where they are. Leaving that out must then mean that there are none, which is the same guess again |
| Take a list from a process only if another shard confirms it | A process that was paused holds confirmations that are as stale as its list, and a stale list of one shard has nobody to ask |
| `--shard` is `1/1` by default even with `--id` | The settings file supplies the id, so the runbook's command would silently do the harm that this fix is about |

## What failed

At first a shard without a list refused every process that took it for another place. A store that is about to be added has the place `1/1`, and running gateways dialled it
within the 100 ms before its links had seen the seal. They were refused as a whole, and served nothing for 3 s. A mistyped `--shard` would likewise have stopped every shard.
A process now says in its hello that it holds a committed list. It is then let in to offer that list, and does not use the shard until the shard has taken it.

## What it costs

- One more flag when a store is founded under a given id, and for each shard of a cluster that starts with several.
- If every worker and gateway starts with an earlier list after a shard was founded again, none of them serves until one gets the present list, or `lantern shards set` is run. They say why.
- The operator can still give a wrong place. Running processes then leave that shard unused, those that start may be refused, and `lantern shards set` corrects it while the shard is empty.
- A new cluster's first process waits for one more commit. We did not measure that.
