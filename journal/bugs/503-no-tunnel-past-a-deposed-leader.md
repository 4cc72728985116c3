# 503. No tunnel opened while the former leader still answered

**Found by** a model that tested the fix of [423](423-old-address-takes-the-shard.md). The bug is older: 024a566 has it too.

**Showed as** a healthy worker that the store lost for over 30 s, though it reached two nodes of three, in four runs of four. The lead had moved from a node that stayed up to one that the worker could not reach. Nothing was lost.

**Cause.** A tunnel was opened only if the last leader's link was silent. That node was now a follower, and answered every ask.

**Fix.** The link also counts as silent from when its node says that it follows another, or has no quorum, until the next heartbeat.

**Test.** `TestALeaderIsSoughtThoughTheOneBeforeItStillAnswers` failed before. The finder's scene is right in two runs of two. The worker's rooms still moved to another, as they do in its control.
Reading showed the same for a former leader that stays cut off from its peers. `TestALeaderIsSoughtThoughTheOneBeforeItAnswersWithoutAQuorum` failed before.
