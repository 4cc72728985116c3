# 3040: a drain in a talker's silence looked like a loss

**Found by** the full audit, at its first run with a call that uses DTX.

**Showed as** `seamless` broken three times: each listener's talker slot skipped one sequence number at a drain. No sound was missing. A browser counts such a hole as loss, which lowers the person's quality and calls for redundancy.

**Cause.** A silent talker loses her slot after 2 s, and her next packets are passed over. When she returns, the slot begins a new segment, so that those do not look lost. But only the old owner knew that she had been passed over.
If her first packet after the drain was speech, the successor kept up to ten numbers for them. With DTX that is any drain in the third to the sixth second of a silence, if she speaks within 400 ms of it.

**Fix.** A successor takes every track that has no talker slot in the handoff state for passed over. That needs no new field.

**Test.** `TestADrainInASilenceLeavesNoHoleThatLooksLikeALoss` failed for seven of its twelve lengths of silence.
