# 1607. Three smaller wrong answers around moves

**Found by** a model that tested moves between rooms. All are fixed.

| Showed as | Cause | State |
| --- | --- | --- |
| A move lowered a hand that she had raised | The other room imposed an old deletion on a key that she had set herself | Fixed: `TestAnOldDeletionErasesNoAttributeOfHerOwnAtAMove` |
| Somebody who was removed before she heard of her move was told only that she was gone | The reason was brought up to date only after a time-out | Fixed: `TestSomebodyWhoIsRemovedBeforeSheHearsOfHerMoveIsToldSo` |
| A rejoin by her pass brought back a name and a role that a newer token had replaced | The room keeps only the grants of a stay that has ended | Fixed: `TestARejoinByATransferTokenBringsBackNoAttributeOfAReplacedToken` |

For the third, the room keeps the name and attributes of a token that continues a stay which a pass began. That is rare, and counts against the room's space for decisions.
