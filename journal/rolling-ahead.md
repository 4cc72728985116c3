# Rolling slots ahead of a crash

## The problem

After most store nodes restart, the log may have [lost a claim](store-histories.md), whose owner used the next block of every SSRC. So no successor may go on under an SSRC from before that.
The change of SSRC was left to the next crash, which is the one moment at which a browser [may have no gateway](bugs/1062-the-standby-after-a-restart-of-the-store.md) to tell it.

## Options

| Option | Why not |
| --- | --- |
| Name each slot's next SSRC in every `Route` | A browser needs a second receiver for each slot, all the time |
| Give up on a gateway sooner after a nomination | It does nothing when every gateway is down |
| Have the store drain each room to its own worker, for a new range | Tens of thousands of claims on a store that has just returned |
| **Let the running owner take a range in the new history, and roll into it** | |

An owner's `Vouched` entry moves a member's count of claims from `c` to `Skip(c)`, the first of a run of 16. No claim brings that range: one that skips gets the next, and keys are exhausted before a count reaches the following run.
Only one owner has ever had the count `c`. So once its entry has committed, the range is that owner's alone. The log replays as before, and the last release's successors treat such SSRCs rightly.

Another model reviewed this, and found no reuse of an index. It had us check that every claim raises the count, a drain's too, that counts at the cap of `Skip` get no range, and that the count is read when the entry is proposed.

## The price

Every slot rolls, idle ones too, and each video slot costs a keyframe. Members are spread over 15 s, so that the store does not get all of their checkpoints together. We have not measured that at a fleet's size.
