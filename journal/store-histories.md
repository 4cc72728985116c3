# Histories: what a store may assume after it has compared logs

[Generations](generations.md) have since replaced the witnesses, the ancestry and late eras. The rules for keys, blocks and ranges still hold.

A Raft cluster of ours loses nothing, so a log can go back only when nodes compare logs and begin a new one. Most of their disks may then be old, and no disk can show it.
Bugs [2](bugs/002-unnoticed-rollback.md) and [3](bugs/003-rollback-without-a-witness.md) came from trusting the log anyway.

## The rules

| | |
| --- | --- |
| A name | Each comparison begins a *history*, named by its first Raft term, which is random. A commit is a store, an era, a Raft term and a revision |
| Ancestry | The stamp, and every copy of the log, lists the last 64 comparisons: the position that was kept, and the new name. That says whether the log has a commit, after any trimming |
| Witnesses | Workers and gateways keep the furthest commit of each history, and tell every leader all of them. A ticket has one too, and a gateway passes it on. One that the log lacks starts an era |
| Keys | A claim names its history. An owner that runs into a new one logs `vouched`. A crash claim that finds no such entry is a *break*: every key is dropped, and clients make a handshake |
| Blocks | An owner that finds itself in a new history *freezes* its ceilings, and a drain hands that on. Each slot uses up its block and rotates, as in an outage |
| Ranges | Keys that go on in a new history skip from range *c* of SSRCs to 1,024 + 16*c*, and are dropped when their claims would leave that run of 16. So one sequence of claims and skips leads to each range. A crash successor rotates every slot from before the skip |
| Feeds | Whoever was last served before a break, and has read past it, gets `REJOIN` |

No batch format changed, so nodes of 024a566 share a cluster with these. Its workers and gateways echo fields that they do not know, and so are witnesses as they are.
A log without histories replays as before.

## What was rejected

- **An era whenever an owner does not vouch.** A store restart beside one worker's crash would end every meeting of the shard.
- **An era for a client's position.** That is the client's word, and anybody could end every meeting with it. A ticket is a gateway's word.
- **The history in the batch header.** It needs a format that running nodes of 024a566 exit on.
- **Other processes vouching for a dead owner.** They may have been cut off before its last commit.

An owner may be cut off just as the disks are copied, be replaced in the history that is then lost, and return before any witness. What it and the log know is exactly what they would after a plain restart.
So whatever keeps it out of its successor's blocks must happen after every comparison. The last two rules are the cheapest such step that we found:

- **New keys for everybody** is a gap for all, each time that a quorum is lost.
- **Trusting the ticket** of a client that met the successor. A gateway that is cut off seals tickets with an older commit than their claim's.
- **Going on once the client confirms** that it still obeys this owner. The lost successor may still run, and meet her afterwards.
- **A fixed skip.** The lost successor may have skipped too, in a comparison of its own, and would land on the same ranges. A random one does so once in 4,000 times.
- **A handshake at the first crash after a comparison.** It needs no skip, but everybody pays, and a drain still needs fresh SSRCs.

## The review

A model that did not write the design found:

- A history and a revision do not name an entry. A deposed leader keeps an uncommitted tail at the indexes of later commits, and wins if the others go back. Commits now carry the Raft term.
- A winner that fails twice a second would flush the 64 comparisons, and a stamp can name a comparison that nobody joined. Both are now left out of the list.

The first real run found a race that the design had accepted: a client whose ticket started an era was first attached to the restored room. Its resume now waits for one answer from the store.

## The model

`testdata/lineage.pml` has one room, two workers, and a store that may go back to any copy at each comparison. It claims that no key, SSRC and index is used twice, and that no witness is served by a log that lacks its commit.
Spin breaks it if an index alone names a commit, if an owner or a drain's successor raises a frozen ceiling, or if either half of the skip is left out. `rejoin.pml` gained the lent log of [bug 7](bugs/007-full-disk-wins.md). `make test` runs both.
With three histories it broke the tree, which a review had passed: a drain's claim skipped just as the owner's word had in a lost history. Such an owner now hands nothing over.
`make test` therefore searches three histories and five commits, which is 11 million states. Six commits passed once, with hashed states: 85 million.
All its workers and leaders are of this build. The rules for older ones ([bug 224](bugs/224-restore-in-an-upgrade.md)) are not modelled, and rest on tests alone.
The first draft passed `1 - w` to an inline whose parameter was `w`. Spin expands that until memory ends, with no message.

## What is left

- With no witness, a lost change cannot be told from a plain restart. Keys and feeds are safe, but no era announces it.
- SSRCs must rise, so 32 bits cannot keep every branch of a tree of histories apart. Keys end at its fourth level.
- A machine that is restored with its memory compares no logs, and so begins no history.
- [Older builds](bugs/224-restore-in-an-upgrade.md) know of no histories, so the leader and the newer workers stand in for them where they can.
