# Leads about rooms

What came of the leads that the testers of the API, the record and the journal had no time for.

| Lead | Outcome |
| --- | --- |
| A join is refused for a lock or a removal that never commits | It cannot happen. A final refusal waits until all that is proposed has committed, and if the owner is fenced first the next one decides |
| A late copy of a join commits after its retry was refused | [60](../bugs/060-retry-when-full.md) |
| A crash between giving webhooks up and logging that loses them silently | [39](../bugs/039-webhooks-lost-silently.md): a log that starts after what was delivered is itself the sign of a loss |
| A resume that meets an uncommitted time-out does not join again | [20](../bugs/020-mute-undone.md): it waits for the commit |
| Ended meetings' seats stall drains | [53](../bugs/053-ended-meetings-keep-seats.md) and [65](../bugs/065-drain-with-nowhere-to-go.md) |
| The next meeting in an ended log skips placement; only the first shard says `FULL` | [141](../bugs/141-full-not-enforced.md) |
| Ended logs block a change of shards | They must, or their removals would be lost: [142](../bugs/142-change-of-shards.md) |
| A late `Drain` undoes a later one | [15](../bugs/015-late-call.md) |
| A guest whom a policy lets in has no `guest.*` webhook; `events.lost` has shard and era 0 | No event is lost, and `docs/api.md` says both |
| `POST /rooms` leaves a room made after a 413 | [33](../bugs/033-making-a-room-was-four-steps.md): it is one decision, and its policy is checked first |
| Indexes are used twice after a rollback, with no drain or in other streams | [2](../bugs/002-unnoticed-rollback.md) and [3](../bugs/003-rollback-without-a-witness.md) drop the keys, so it matters neither which stream nor which takeover |
| A removal is in the lost history | No log has it. A client that was away is sent `REJOIN` with no epoch, and so needs a fresh token from its app |
| A removal is lost by a drain or a rollback onto the first version | [22](../bugs/022-old-worker-loses-a-removal.md): the log's version keeps it from such a worker, whatever moves it |
| A guest's dead page wins behind one gateway, or at a change of policy | [12](../bugs/012-stale-join-replaces.md): held joins are sorted by age in both cases, and an older one never replaces a newer |
| A chatty room's log grows at a lower rate | [93](../bugs/093-endless-copy.md): a copy is no longer abandoned at each snapshot, at any rate |
