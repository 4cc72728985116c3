# 2940. A viewer who lost a successor's first packets had no picture for 3 s

**Found by** `scenarios/bench/livekit-gateway.yaml`, as up to five dropped calls in a run of 2,249 people. None had joined again. Each had had no picture since a worker and a relay were killed together.

**Cause.** A successor's packets begin after a jump in the indexes, and nobody asks for packets from before a jump. The dead relay lost the keyframe and the padding ahead of it. The viewer asked for a keyframe at the jump, as libwebrtc does,
and the worker took that for a request which had crossed its keyframe. libwebrtc asks again only after 3 s. The simulated phone never did, which turned the freeze into a dropped call.
With a tenth of the people and 8% loss in bursts, a trace showed four such streams, each of which began with a delta frame.

**Fix.** A viewer's first transport-wide feedback shows how many packets she has missed, and the worker sends those again, up to 64. That takes no keyframe. The phone now has libwebrtc's 3 s too.
The test is `TestAViewerWhoLosesASuccessorsFirstPacketsIsSentThemAgain`.
