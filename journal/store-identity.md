# The ids of stores and disks

## The problem

A worker or gateway followed whichever store answered at one of its addresses, and a comparison of logs trusted whichever disk answered under a node's name.
Both facts were inferred, and real processes showed both inferences going wrong ([bugs 600 to 602](bugs/600-wrong-store.md)). Empty nodes that had `--found`,
as every shipped configuration did, also made a new store by themselves.

## How a process knows its store

| Option | Why, or why not |
| --- | --- |
| A cluster id in the credentials | Mutual TLS already proves the cluster. The wrong store is often another shard of the same one. |
| Drop addresses that the store has left | This is what the code did, in 130 lines of rules. It cannot help a process that starts with a stale address. |
| Keep to the first store that answers | A process that starts in an outage takes the stale address for good. An earlier test forbade this for that reason. |
| Require `--store ID@addresses` | It is safe, but no existing settings would work, and Helm cannot know a random id in advance. |
| Take the id if it is given, and otherwise the store that has most of the listed addresses | **Chosen.** |

Without an id, an address counts for a store if a node of that store answers there, or lists it as a peer's. The second half lets a process start while it reaches only one node.
One stale address in three can then never mislead it, even while its own store is down, and a list that is mostly another store's is as good as an operator's word.
The price is that a list which is half stale or worse no longer works without the id. It used to, through the addresses that nodes tell of.

We considered adopting a store that has exactly half of the addresses, if all its nodes are listed. That is the bug again: three old addresses that another store has taken, while the real three are down.

A link whose store is still in question is held for up to 2 s, and not closed, since a store node takes a closed link for a dead worker.
Once any address is safe to dial, `internal/shards/roster.go` no longer has to retire addresses or judge removed nodes, and went from 262 lines to 122. The new `identity.go` has about 140.

## How a comparison knows its disks

Each data directory has a random id, and Raft's list of members carries it. A log goes on only with most of the disks in its own latest list. The first trial kept
that list in a file which a survey filled. We wrote `testdata/disks.pml` to check the real design, and it finds a second running store if any one of these rules is left out:

| Rule | States until Spin finds the failure without it |
| --- | --- |
| A disk is known by its id, and not by its node's name | 109 |
| The list is read from the end of the log, committed or not. The stamp alone can be a second behind | 66,806 |
| While a vote passes from one disk to another, neither counts, so that consecutive majorities overlap | 1,900 |
| After a comparison, a new disk joins as a learner, so that the other disks learn of it before it votes | 7 |

With all four there is no error in 947,285 states, which takes 4 s. A first model, in which all three names could change machines and the log had one more entry, did not finish in 90 s.

The third rule has an exception, since every restart also takes a node's vote away for a moment: if the learner has the same disk as before, that disk still counts.
Without it, one restart and one lost disk could together need an operator. The fourth rule had one too, for a full disk beside an empty one, until [bug 1015](bugs/1015-replaced-machine-returns.md).

The ids are extra JSON fields, with a checksum of their own in the stamp, and the previous release ignores them. So they need no cluster version. A leader of that release drops them
from the list, and a name with no id then stands for any disk, as it did before. The next leader of this build logs the missing ids at its first look at its peers.

## Founding

`lantern init` sends the waiting nodes an order, as `lantern recover` does. `--found` is still accepted, so that old settings start, and does nothing.

- **`init` may take a lost store's id.** With a new id, the running fleet would have to be restarted, which ends every call.
- **It does not default to the id that waiting workers ask for.** That would be convenient after a loss. But the workers of a healthy store ask the same of an empty node at a stale address, and the default would found their store's twin.
- **`init` and `recover` read the `store:` section of the settings.** A new `init:` section would stop every process of the previous release that shares the file.
- **Helm runs it as a plain Job, at installation only.** A post-install hook would never run under `helm install --wait`, which first waits for the store to be ready.

## Clients

Tickets already named the store, but a ticket is sealed, and a rejoin has none. So the id also travels in the clear, in `Attached` and `WaitingRoom`, and comes back in `Resume` and `Join`.
That also covers a gateway with other credentials, which is the likelier mistake in a load balancer. Clients of the previous release are covered by their ticket, on a resume.

## What it costs

- One command at installation, and an id to keep.
- When most disks are empty or damaged at once, changes wait for an operator. The store used to start a new era by itself.
- A node that comes back empty in a comparison gets its vote after the election, and not before.
- A client whose store was founded again under another id keeps trying, and is never told that its call is over.
