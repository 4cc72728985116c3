# 1604. Showing somebody who had yet to hear that she was hidden passed the cap

**Found by** a model that tested moves between rooms.

**Showed as** three people in a room for two. One had been hidden and shown again while she was offline, and a newcomer had come in between.

**Cause.** A change of grants gave her kept pass a seat, but the cap was checked only for a hidden guest.

**Fix.** It is checked for both.

**Test.** `TestShowingSomebodyWhoHasYetToHearThatSheIsHiddenNeedsASeat` fails without it.

**Cost.** None.
