# 244. After a drain a still screen could not be repaired

**Found by** a model that read the code.

**Showed as** NACKs that got no answer, in a test without a network: a late viewer of a still screen lacked a packet, and the room was drained. Such a screen makes no other keyframe.

**Cause.** Each of a screen's old frames may have a segment, and a handoff state holds a slot's last 24.

**Fix.** A NACK for a packet that is cached, and before the first segment, stops the slot. It then starts from the cached keyframe, like any late viewer's.
Handing all segments over would put up to 1,000 for each viewer inside the cut. Starting over at a PLI would risk doing so again and again, as a browser may ask whenever no frame comes.

**Test.** `TestAStillScreenIsSentAnewIfADrainForgotWhatItsViewerLacks` failed before.

**Cost.** That viewer is sent the screen once more.
