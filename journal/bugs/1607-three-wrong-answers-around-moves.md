# 1607. Three smaller wrong answers around moves

**Found by** a model that tested moves between rooms. **Two are fixed,** at no cost.

| Showed as | Cause | State |
| --- | --- | --- |
| A move lowered a hand that she had raised | The other room imposed an old deletion on a key that she had set herself | Fixed: `TestAnOldDeletionErasesNoAttributeOfHerOwnAtAMove` |
| Somebody who was removed before she heard of her move was told only that she was gone | The reason was brought up to date only after a time-out | Fixed: `TestSomebodyWhoIsRemovedBeforeSheHearsOfHerMoveIsToldSo` |
| A rejoin by her pass brought back a name and a role that a newer token had replaced | The room keeps only the grants of a stay that has ended | Open |

The third needs the room to keep the attributes of people who have timed out, and to count them against its space. That was not tried.
`TestARejoinByAPassBringsBackNoAttributeOfAReplacedToken` is marked as expected to fail.
