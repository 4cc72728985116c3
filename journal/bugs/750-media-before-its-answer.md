# 750. Firefox showed one picture of a new track, and no more

**Found by** `TestAMeeting`, in 2 or more of 8 runs on a busy machine.

**Cause.** With one peer connection, a LiveKit client does not acknowledge an answer, so the call waited 50 ms and then asked for the track. When the packets came first, Firefox's statistics showed another section's stream starting again,
and none for the new section. It seems to give an unknown SSRC to the only section that has its payload type.

**Fix.** The timer is gone. The call asks for one more offer, which a client makes only once it has applied the answer. That costs a negotiation for each new track. 8 of 8 runs then passed under the same load.

**Test.** `TestATrackIsAskedForOnlyOnceTheClientHasAppliedItsAnswer`.

## The same cause, after a crash

Firefox's picture stood still for 1.3 or 3.5 s after a worker's kill or pause, in 6 runs of 6, while its sound was on time. It asked for a keyframe once a second, just when the successor probed its idle slots, which the client had not been told of.
The fault test had passed all along, since it stopped looking once 20 frames had come. Those slots are no longer probed, and roll in time instead. The gaps were then 65 to 162 ms.
`TestAGatewayDTLSClientIsSentNothingOnIdleSlotsAfterACrash` has a mutant.
