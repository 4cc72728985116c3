# 4722. A route went on an SSRC that the owner knew her to have left

**Found by** seed 300 of `TestRandomSchedulesUnderStrain`, among 1,000.

**Showed as** a break of P5 after a crash in a store outage. Her resume had named a talker slot's later SSRC, and her confirmation of the next was held up. The owner then posted her route on the slot's logged SSRC.

**Cause.** A route goes on every talker slot, since a successor [cannot know](4481-a-route-goes-on-a-left-ssrc.md) which SSRCs she has left. Once she has resumed, it can.

**Fix.** It leaves out the slots that she has named a later SSRC for.

**Test.** `media.TestARouteGoesOnNoSSRCThatAResumeHasShownToBeLeft` failed without the fix.

**Cost.** Somebody who has left all three SSRCs, resumes, and then loses her gateway before its answer, needs a gateway again.
