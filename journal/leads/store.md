# Suspicions about the store that did not hold

- **Learners count as holders.** They do not: a stamp names voters. But a comparison stamps every name in `--peers`, so a lone survivor that crashes before the empty nodes have copied starts a second era.
  Its disk and two empty ones are exactly what is left if they had copied, committed without it and been lost. Sparing that era would hide this loss.
- **A clean stop's receipt has one keeper.** It must work only once, so any two sets of nodes that could honour it must share a node. It is needed when at most half of the others run, and no rule then covers more cases than one keeper does.
  Losing the keeper loses nothing: the shard waits for its absent node. `rejoin.pml` loses a write if a receipt works twice.
- **Steps of the wall clock.** Every timeout is on the monotonic clock, and a shard's clock takes the wall's only when nobody has kept the time. A shard that began under a wrong one stays that far off, which matters only where it meets tokens' times.
  Eras had [one fault](../bugs/225-no-era-after-the-clock-went-back.md). A store that is founded again with its clock behind and no witness has lower epochs than the last, and nothing is left that could know.
- **A late transfer deposes the next leader; pre-votes wait for a sync.** Each costs one election, and no answer.
- **A worker's name is resolved once for each link.** If that fails it is judged by the slower rule, which is 300 ms.
- **`Assign`s of over 128 MiB, a late `Locate`, a winner that cannot write, a moved node, a client past the restored log.** See `lead.maxLogBacklog`, and bugs [15](../bugs/015-late-call.md), [7](../bugs/007-full-disk-wins.md), [114](../bugs/114-moved-leader-unreachable.md) and [3](../bugs/003-rollback-without-a-witness.md).
- **A withheld room is never assigned, because its snapshot is refused.** The store refuses one only if the room has moved on, its owner has already written one, or its state is over 48 MiB, which no owner lets it reach.
- **`data: ~/x` in a settings file makes a folder named `~`,** and `capacity: 0500` is taken, seemingly as octal. Both are as released. Expanding the first would start an upgraded node on an empty folder, so neither was changed.
