# 1422. The meeting page reused one room's key for another

**Found by** a model that tested end-to-end encryption.

**Showed as** an invitation that gave away the key of the tab's last room.

**Cause.** The page dropped its key when the lobby's field changed, but not when another room was opened by its address.

**Fix.** The key is kept together with its room's name. [Bug 1420](1420-the-meeting-pages-key.md) has the cost.

**Test.** "the meeting page keeps a key for its room, and for no other".
