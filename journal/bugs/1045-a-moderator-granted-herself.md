# 1045. A moderator gave herself grants

**Found by** a model that tested an app's backend.

**Showed as** an usher with only `moderate` who gave herself `subscribe`, and listened.

**Cause.** A change of grants asked for `moderate`, and not whom it was about.

**Fix.** A change of one's own grants may only take away. Hiding or showing oneself counts as a gain, since the first escapes other moderators and the second passes the door. Grants that it merely repeats are not recorded, or they would carry over to a poorer token.

**Test.** `TestAModeratorCannotWidenHerOwnGrants` fails without it.

**Cost.** A moderator who gives a grant up needs the app or another moderator to get it back.

**What else was considered.** Allowing all that her token has would let her undo the app's demotion of her. Two moderators can still give each other any grant, which is what `moderate` is for.
