# Disks from both sides of a restore

## The problem

Raft's order of logs, by last term and index, holds only among logs that share one past. A restore of all disks forks that past. Each history began at a random term,
so a disk from the abandoned branch beat the live one at least half of the time, and one such disk then overwrote two good ones ([bug 1010](bugs/1010-old-disk-wins.md)).

## Options

| Option | Why, or why not |
| --- | --- |
| The branch with most disks wins | Two abandoned disks would overwrite the one live disk. It also changes the order of logs, and nodes of two releases would each wait for the other to lead. |
| Any fork waits for an operator | One old disk is a fault that the store promises to survive by itself. |
| A history's first term follows the clock | It is one line, keeps the order of logs, and picks the later branch. But machines that are restored from snapshots are just those whose clocks may be wrong. |
| Keep the ranges of terms that a log has heard of | A later fork can draw its term inside such a range, and would pass for an ancestor. |
| Order by the clock, and demand a proof that needs no clock | **Chosen.** |

The stamp keeps the era's first comparison and the latest 63. The previous release already reads and checksums a list of any length, so no format changes.
The best log goes on if most disks have been in its history, or if every other log is in a history that the best one has been through. The second case is what an ordinary
minority of faults leaves: one good disk, one that missed the last history, and one that is old or empty. Anything else waits, and the nodes name both sides.

`testdata/branches.pml` gives histories their names in any order, restores all disks at will, and lets one node return on any disk that it ever had. Spin finds the loss without the proof, and none with it.
A first model that could also take the copy at any moment gave the same results, but took 198 s against 6.

## What the review found

Another model read the design.

- The majority must be one of all voters, and not of the disks that have the best log. It is.
- The proof shows that a history began earlier, and not that its log is a prefix. The entries that such a log has beyond the fork are those that the operator gave up in the restore.
- Terms now pass 2^53. They travel as 64-bit integers in Go's JSON and in protocol buffers, and clients see them only inside sealed tickets.
- A stamp can name a history in which nothing was committed. A log's history is therefore that of its last entry, and not the last in its stamp.

## Eras

A later era outranked every disk of an earlier one, unless the clock showed a fork ([bug 1288](bugs/1288-disk-from-an-abandoned-era.md)). The comparison that begins an era now also keeps
the names of the 64 histories before it. So the same proof serves between eras, and no clock decides which disk is overwritten. The previous release ignores that field, and drops it when it writes a stamp. The nodes then wait where they would have gone on.

We also built a rule by which most nodes would go on without a disk whose era the clock said was abandoned, and leave that disk as it was. A model that reviewed the design named a mirror case with the same stamps,
and the simulation below played it. An era begins while the clock is behind, and acknowledges a write on two disks. One of those then returns as an old copy, so the other looks abandoned, and the shard serves without the write. We took the rule out before committing it.

## The simulation

`TestRandomSchedulesOfRestores` in `store/member` runs the real comparison over modelled disks, for three or five nodes. It restores all disks from any earlier backup, begins eras, sets the clock back in half of its seeds, and lets a minority return on any disk that it ever had.
It lives there because the simulation of a whole cluster models a shard as one list of batches, which has no disks to compare. Five mutants each fail it, and one of them is the code of bug 1010.

## What no rule can settle

Each row is one set of disks that two pasts can leave. The nodes see only the disks, so they must do the same in both.

| The disks | One past | The other | What the nodes do |
| --- | --- | --- | --- |
| Two are on one branch, and the third on another with a lower name | The third is an abandoned copy, as in bug 1010 | The two are abandoned copies, and the clock was set back before the third's branch began | They go on from the two, since the store must survive the first past by itself. The second is a restore of most disks, and loses the third's changes |
| The same, but the third has a higher name, or a later era | The third is abandoned | The two are old copies, or one is and the other had lagged | They wait, since going on from either side loses changes in one past |
| Most are in a history that the third's stamp lacks, and the previous release wrote that stamp | That release dropped the history from its list | The third is abandoned | They wait |

We tried a stricter rule for the second row: go on without a later era if most disks are in one lineage that is named above all that it has heard of. `TestAnAbandonedEraStopsNoShard` then passed, and so did 20,000 random schedules.
But the other past only takes more steps than those reach: an era begins on a lagging disk while the clock is behind, one node misses its write, and another returns on an old disk. `TestAnEraThatOnlySeemsAbandonedLosesNoWrite` plays that, and the rule lost the write. So the nodes still wait.
