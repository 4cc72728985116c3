# 343. A viewer that sends no reports got a new SSRC at its first crash, or lost its picture

**Found by** a model that compared the promises with 024a566's, and one that tested our first fix.

**Showed as** a new SSRC at a crash once a slot had had 16,000 packets. After 30,000, a viewer that confirms no SSRC lost its picture for good at any handoff.

**Cause.** The fix for [72](072-presumed-after-a-handoff.md) offered such a viewer a new SSRC. A gateway names the highest SSRC that was offered, so a successor took the offer for a lost rotation, and waited for a `Confirm`.

**Fix.** The log and the handoff state say whether a member has ever reported, as the known index of the worker's own RTCP, which older builds carry too. One that never has is presumed to have everything, as in 024a566,
and is offered nothing. One that has is never presumed.

**What failed.** We first made the offer sooner, so that it stood before a crash could force a rotation. That lost the picture sooner too. Its test had left out the SSRCs that a gateway names.

**Test.** `TestAViewerThatSendsNoReportsKeepsItsSSRCAtACrash` failed before.

**Cost.** One more slot in one checkpoint of each member. A viewer who loses 32,768 packets before her first report needs a new transport, as P5 says.

**Reviewed afterwards.** Both releases carry the field and take no limit from it. But a rotation of the control slot forgot it (`TestAReceiverStillReportsOnceTheControlSlotHasChangedSSRC`).
A member who comes from an older worker counts as one without reports until her next.
