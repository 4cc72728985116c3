# 108. Firefox had no picture in a tile that was idle through three crashes

**Found by** a model that tested the media path. Only a line was kept, and the browser test below reproduced it.

**Cause.** After each crash an idle slot gets padding, and Firefox reports it, so the worker took the jump for followed. But the decoder counts from its last picture, and three jumps pass 32,768. That is our reading: we did not trace Firefox.

**Fix.** A slot already rotates when unseen skips of its picture id add up. For a slot that has been used, each jump of its index now counts there too, at half its size.

**What failed.** Ignoring reports of padding cured Firefox. But it rotated slots that had never been used, and stopped the checkpoints that keep the skipped ids.

**Tests.** `TestAnIdleSlotChangesSSRCBeforeItsNextPictureSeemsOld` and "a tile that was out of sight through three kills" fail without it.

**Cost.** Such a slot gets a new SSRC at every third crash. So does one that plays H.264, which has no picture id to reset the count.
