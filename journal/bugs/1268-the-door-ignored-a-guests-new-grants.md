# 1268. The door ignored a change of a guest's grants

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** a demoted guest who was admitted past the cap, and a promoted one who went on waiting. One who also watched on a hidden page shed a mute by reloading.

**Cause.** The change went on the identity's record, but not on the guest's, and it counted as made for the hidden page's token alone.

**Fix.** The guest's grants follow it, and her join is decided again. It counts as made for both tokens.

**Test.** `TestTheDoorGoesByAGuestsChangedGrants` and `TestAChangeHoldsForBothPagesOfAGuestWhoAlsoWatches` fail without it.

**Cost.** None.
