# 343. A viewer that sends no reports was given a new SSRC at its first crash

**Found by** a model that compared the promises with 024a566's.

**Showed as** a new SSRC at a crash once a slot had had 16,000 packets. At 1,000 packets a second the slot also stopped at 31,768, until the next keyframe.

**Cause.** Since [72](072-presumed-after-a-handoff.md), such a viewer is presumed to have everything only while an offer of a new SSRC stands unconfirmed. That offer came at 30,000 packets, too late for a crash's jump, and for the wait for a keyframe.

**Fix.** It comes while a jump still fits, at about 12,000 video packets.

**Test.** `TestAViewerThatSendsNoReportsKeepsItsSSRCAtACrash` failed before, in both ways. It was not run on real processes.

**Cost.** A client that confirms SSRCs and sends no reports has a video slot roll every 12,000 packets.
