# 4901. Clocks that drifted apart made a crash black calls out

**Found by** a model that tested the core, and shifted the monotonic clock of one process at a time.

**Showed as** three things, each at a worker's crash.

| Whose clock had gained | What happened |
| --- | --- |
| A store follower's, by 5 s, and it then became the leader | Everybody made a new handshake, or with no gateway was dark for 5.5 s. Bills were 12% too high |
| One gateway's or worker's, before a change of leader | The same |
| The room's owner's, by 3 s | Every viewer's timestamps went back by 1.9 s |

**Cause.** A follower's copy of the shard's clock could only rise, and a new leader took the furthest copy that it was greeted with. A room's clock was set once, at its takeover.

**Fix.** The leader tells any server or node whose copy is ahead, and an owner steers its room's clock to the shard's. [The journal](../clock-drift.md) has the options.

**Tests.** `store.TestAFollowersDriftIsNoLeapWhenItLeads`, `store.TestAServerWhoseClockHasGainedIsSetBack` and `seeded.TestARoomsClockDoesNotDriftWithItsWorkers` each fail without their rule, as mutants show. The finder's first two scenes now have no gap and right bills (one run each).

**Cost.** A heartbeat or keepalive to the store is 9 bytes longer. A partition's turn reads one more pointer. Nothing stored changes.

**Left.** The finder moved an owner's clock by seconds within seconds, which stands for chrony's fastest slew. That still breaks P5 at a crash in the next hour or so. `TestARoomsClockDoesNotFollowAFastSlew` is marked.
