# Restarting a store node on any disk

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## The problem

An acknowledged change must survive the loss of a store minority, and loss includes a disk that comes back empty or old.
Here that is more than durability. The log holds the ceilings of packet indexes, so a store that forgets one hands out
an AES-GCM nonce twice.

Raft assumes that a voter remembers. Probes of plain etcd 3.7.4, one trial each, showed what happens when it does not:

| Restarted with | Situation | Outcome |
| --- | --- | --- |
| Empty or old disk | The same leader is up | Panics, at every start |
| Old disk | The leader has changed | Joins silently |
| Old disk | Only a lagging peer is up | Votes. 100 acknowledged writes are lost |
| Two empty disks | The third node is down | An empty cluster accepts writes |

An old disk looks valid from inside, so no node may trust its own.

## Options

Only the last was built. The rest were set aside by argument.

| Option | Why not |
| --- | --- |
| Trust the disk, and tell operators not to restore it | The failure is silent, and it is nonce reuse. |
| Keep a counter of starts outside the data directory | It needs a second store, with the same problem. |
| Keep the member ID, and hold back its votes until it has caught up | It would save the copy. But the leader remembers the member's old progress, which is the panic above, so each restart would need an election. It also needs a filter inside etcd's transport, which has no hook. |
| etcd's own procedure: remove, wipe, add as a learner, promote | The probes served after 0.7, 5.5 and 5.6 s. A join asks each peer in turn, with timeouts of 5 s or more for a paused one. Wiping first destroys evidence, and removing first shrinks the quorum. |
| `--force-new-cluster` when there is no quorum | It drops entries past the recorded commit index, and those may have been acknowledged. The node then commits alone until the others have joined. |
| **A voter lives for one run of etcd; the disk is only evidence** | Chosen. Every restart copied the database, until [it fetched only what it lacks](store-catch-up.md). |

## The design

Each attempt to join draws a random member ID, and at most one etcd ever runs under it. So Raft's assumption is true by
construction: a voter that forgets is a voter that is dead. There is one way into a cluster, which is to find a node
that lists your ID, copy its database, write a fresh write-ahead log beside it, and start.
The old copy is deleted only when the new one is on disk.

**With a leader,** the node asks to be added as a learner, and takes over its predecessor's vote once it has caught up.
With an odd number of voters the old one is removed first, and with an even number the new one is promoted first. The size
of the quorum never changes, so a newcomer's death cannot halt the store and no write is acknowledged by a minority.

**With none,** the nodes compare the ends of their logs by era, term and index. It takes all of them: a write is on a majority, a
minority may have forgotten it, and the one that remembers may be the absent one. A survivor that sees its cluster can never
have a quorum again stops, and takes part. The winner commits its whole log, replaces the members with everybody's
new IDs, and starts at a term above any that a node has heard of. Nothing commits until a majority has copied it.

There is no round of promises. The winner surveys twice, and equal answers prove a moment at which no etcd ran. Two
clusters decided at different moments can then gather only the same IDs, and an ID starts once, so at most one gets a quorum.
The first draft had ballots and a generation number on disk. It failed on paper: a node that won twice without being joined,
was wiped, and came back from an old disk would outrank a later cluster that had acknowledged writes. Keeping Raft's own
term and index across the change has no such case, because a log that was never extended ranks where it did before.

Founding is the same comparison with no logs, which is why `--found` is harmless to leave on.

## Eras

When most disks are gone, the store starts a new era whose epochs must outrank all earlier ones. The plan gave it 16 bits.
But when every disk is lost no disk remembers the last era, so only the clock can outrank it. Sixteen bits
of hours last seven years, and a second loss within the hour has to run ahead of the clock, where the next founding collides with it. So an
era is 32 bits of seconds, and its epochs count up from the era times 2^32. What remains is trust in the clock to be later than
it was when the last era began.

`lantern backup` and `lantern restore` were built, and then removed. A restore had to start a new era, a new era drops
every room, and so it came to the same as founding the store again.

## Figures

`BenchmarkRestart`: three nodes on loopback and one disk, on a shared 32-core virtual machine with a load average of 18 to 31.
Seconds until all vote again, means of three.

| Database | Checksum | 1 of 3 | Longest write gap | 2 of 3 | All 3 |
| --- | --- | --- | --- | --- | --- |
| Empty | CRC-32C | 0.07 | 3 ms | 0.50 | 0.14 |
| 700 MB | SHA-256 | 2.5 | 148 ms | 3.9 | 3.4 |
| 700 MB | CRC-32C | 2.0 | 102 ms | 3.2 | 2.6 |

700 MB is the size that the probes reached at 200,000 changes a second. The aim was a second or two, and a full store with no quorum misses it.
Two of three is slower than all three because a surviving leader must first notice that it leads nobody. Not measured: a real network, or a rejoin under peak load.

To see that the tests bite, single rules were taken out:

| Change | Result |
| --- | --- |
| Compare with one node absent | The forgetful node and the lagging one serve |
| The first node leads, not the most complete | 100 acknowledged writes lost |
| Drop the log past the database | 51 acknowledged writes lost |

On 260 MB disks that were filled to the last byte, one node and then all three waited, and joined in the same era once space was freed.

## Wrong guesses

- **That the parity rule was enough.** A test that walks every interleaving of two rejoins, with deaths, found a quorum of four
  in a store of five: one node's promotion had gone through, its predecessor was not yet removed, and the other node was promoted.
  Each seat now carries its turn, and any half-done replacement is finished first.
- **That a heartbeat meant for a predecessor would stop the leader.** etcd's source answers it with 403, which the sender takes for its own removal.
  With the guard against that taken out, the tests still passed: in 3.7.4 the error does not match the interface that would send the 403, and a 500 goes
  out. The guard stays, for the day that is fixed and for the 410 that does go out.
- **That any leader in a survey was somebody else's.** On a starved machine, where surveys timed out but Raft's streams lived, a node won an election
  during its own survey, took that leader for another cluster's, and stopped. No write was at risk, but a quorum was. An unrelated test's logs showed it.
- **That etcd would follow a change of certificate authority.** It rereads its certificate at each handshake, but the authorities only at start.
  The leader now has each node join again after a change, one at a time.
- **That etcd's quota was a safeguard.** Its alarm stops every write until somebody defragments and clears it, and it is replicated, so it would
  outlive any restart. It is off, and the disk is the limit.

## Limits

- No comparison of disks can detect a majority of old ones, or the old disk of a store of one. Running workers and gateways can: see [store-review.md](store-review.md).
- `lantern recover` takes the operator's word. If the node that is gone had the only true record because another disk was also old, that is two losses, and `--new-era` is the answer.
- `replica.go`, `verify.go` and `delta.go` know etcd's files, and reach them through its storage packages, which promise no stability. The tests of this package are the check on an etcd upgrade.

## A clean restart with a node down

A new ID needs a quorum to admit it. So with one node dead, a routine restart of another halted the store until somebody ran `lantern recover`
(`TestCleanRestartWithANodeDownServesAgain`: `gave up waiting for an answer`).

| Option | Why not |
| --- | --- |
| Trust the node that stayed up | It may have been cut off while the other two committed, and the one that returns may have an old disk |
| A mark of a clean stop, on the disk | A snapshot of the stopped machine has the mark too |
| A receipt left with every peer | Each peer would honour it once, and the second time the disk may have been rolled back to it |
| **A receipt left with one peer, in one attempt, and redeemed before etcd starts** | Chosen. The store served 120 to 210 ms after the restart |

The node uses its receipt only if the store has no quorum without it. Otherwise a new ID catches up more cheaply than Raft would.

## Two machines, and one that nobody reaches

A replaced machine that booted again asked for a seat like any other, and the two unseated each other for ever. The leader now asks at the name's known
addresses first, and refuses if a member is running there. The refused node exits (`TestSupersededMachineStopsAndSaysWhy`). Neither disk can say which machine
the operator meant, so the one that is running keeps its place.

A node that only dials out can catch up and vote, since Raft's streams run from the receiver. So behind a stale DNS cache each restarted node was ready while nobody could
reach it (`TestNodeIsReadyOnlyOnceItsPeersReachIt`: `it is ready, though no peer reaches it`). Readiness now waits until every running voter has reached it at the address that Raft dials.
Its vote does not wait, or one broken path would cost a voter.

## The model

`internal/store/member/testdata/rejoin.pml` models three nodes for Spin: elections, appends, seats, comparisons, receipts, and one disk that comes back old, empty,
damaged or never. It claims that no leader acknowledges a log that lacks an acknowledged write.

| Bounds, with one write | States | Result |
| --- | --- | --- |
| 2 stops, 3 terms | 1.1 million | Holds |
| 3 stops, 3 terms | 4.0 million | Holds |
| 4 stops, 4 terms | 36 million | No error before it ran out of its 6 GB |

Five rules can be taken out, and Spin finds a lost write for each within the smaller bounds: comparing with a majority only, trusting the node that stayed up, resuming on any disk,
a receipt that works twice, and a damaged disk as evidence. Run `go test ./internal/store/member -run TestModel -member.model '-DSTOPS=2 -DTERMS=3'`.

The model was written from the code and is not generated from it. It takes the double survey and each replacement of a voter as one step, and leaves out eras and stores of five.
`TestSeatingNeverChangesTheQuorum` walks the replacement's steps.
