# 2900: servers that had stood still said that the store had no quorum

**Found by** `crash-storm.yaml`, which had 30 `refused_with_quorum` in one of three runs at b93bf7c6. Their text was not kept, so this is the likeliest cause and not a proven one.

**The search.** These are all the ways to a refusal that the checker would not excuse in that scenario.

| Path | What it takes | Found |
| --- | --- | --- |
| The worker finds the store unavailable, and the gateway does not vouch for it | No heartbeat for 750 ms in both | **Reproduced** |
| The gateway finds the store down | The same, for longer than it abstains after a stall, which is 500 ms | The same cause |
| A request has the counter of one that was refused, or follows it in a chain | An earlier refusal | Only a consequence |
| The owner sheds a request | 600 turns of backlog, or 20 and a sender who has taken 20 ms. A stall counts as one turn, and as 5 ms | Not seen in any stall |
| The room has 4 MiB or 65,536 entries uncommitted | Minutes without a commit, at that scenario's rates | Ruled out by arithmetic |
| The client sees a later request decided first | A request that is dropped while the next one is not | None found by reading, and the seeded simulation checks it |
| A join is refused as `FULL`, or waits for 4 s | A fleet that measures a load of 0.8. That run kept its machine 80% busy, and had about 16 joins a second | Possible, and the refusal would then be true. No stall caused it. The whole fleet has since had [such refusals](../where-the-time-goes.md) |

**The cause.** Word from the store counts for 750 ms by the clock, and heartbeats are up to 300 ms apart. So after a stall of half a second, a process finds that word stale until it has read its sockets.
Requests that have queued meanwhile are handled in just those milliseconds. A gateway knew that it had stalled, and abstained. But while it abstains it does not vouch for the store, and a worker that had stalled with it then refused.

With 152 people, we stopped every server five times, for 0.5 to 2 s. That gave 152 such refusals.

**The fix** is in the store's client, which workers, gateways and admin calls share. A shard that had a quorum before a stall counts as slow until the process has listened for 750 ms.
The sign of a stall is a timer that is overdue, since the goroutine that would notice it may be the last to wake. The same run then had no such refusal, and neither had five more that stopped only the gateways, the workers, or any two roles.

**The price.** If an outage begins while a process stands still, its requests in the next 750 ms are pending, where they were refused. That is so at the start of any outage.

**Test.** `TestServersThatStoodStillDoNotBlameTheStore` failed without the fix.
