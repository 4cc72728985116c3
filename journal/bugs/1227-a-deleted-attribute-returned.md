# 1227. An attribute that a breakout had deleted returned

**Found by** a model that tested moves between rooms.

**Showed as** an old role in the class, for somebody about whom the app had set and deleted 64 other keys.

**Cause.** With that many rulings a new deletion was not recorded, so nothing in the pass opposed the class's value.

**Fix.** The oldest deletion is forgotten in place of the newest.

**Test.** `TestABreakoutsDeletionHoldsAfterManyOthers` fails without it.

**Cost.** The memory is still bounded, so a deletion can be lost once about 64 later rulings have followed it before she returns.
