# 2511: a worker that had missed one roll call undid a saved lock at the next

**Found by** a model that tested restores, on real processes.

**Showed as** a stranger in a locked room, after a power cut that lost no disk. The room's worker was cut off while its shard lost every disk and was founded again.
The app then saved the room with a lock, and that log lapsed. After the power cut the worker was back, and handed over its open meeting, with no saved settings.

**Cause.** The worker's last heartbeat had a higher revision than the young log had reached, which passed for a loss. Revisions of two histories have no order.

**Fix.** The header keeps the generation that last served, and [the roll call](../roll-call.md) asks no worker whose last heartbeat is older. The finder's scene was right afterwards, and the mutant `written-off` holds the rule.
