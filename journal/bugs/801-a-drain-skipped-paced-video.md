# 801. A drain skipped video that a pacer still held

**Found by** the audit, as skipped packets in `heavy-drain-giver-fails` ([705](705-the-audits-runs-and-open-finds.md)).

**How we traced it.** We suspected the false estimates of [800](800-rolled-slots-before-their-route.md), since the audit's viewers otherwise have none and are never paced.
A throwaway build started a third of them at 700 kbit/s. In twelve heavy drains, six streams then skipped 1 to 5 packets. The same plays without those estimates skipped none.

**Cause.** The handoff state has each layer's last 300 ms, which is what viewers may ask for again. But a pacer holds video for up to 600 ms. The successor lacked what lay between, went on past it, and the viewer needed a keyframe, on a link that was too thin already.

**Fix.** Each slot adds the older packets that it has yet to send. The viewer's partition does that, since the publisher's cannot see her slots. A room in which nobody is that far behind hands over nothing more.
Handing over 600 ms of every layer would have been one constant, but doubles every drain's pre-copy.

**Test.** `TestADrainSkipsNothingThatAThinLinkStillAwaits` got 77 packets of 83 before. It has a mutant.

**Not traced.** One stream skipped one packet in a drain on a host that ran up to 5 s late. Starvation makes such estimates, so this may be its cause, but so may a socket that overflowed. Its record was not kept.
