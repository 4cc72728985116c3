# 1043. A token with no date passed a removal

**Found by** a model that tested who gets into a room.

**Showed as** a removed pupil in the next lesson, while the admin API listed her as removed. She had kept a second token with no `iat`.

**Cause.** In later meetings a removal barred such tokens only until the one in use had expired. That was meant to let apps without `iat` bring somebody back.

**Fix.** A removal bars every token that cannot show that it is newer, for as long as it holds.

**Test.** `TestARemovalBarsEveryUndatedTokenWhileItHolds` fails without it.

**Cost.** An app that signs no `iat` must lift a removal to let somebody back within the day.
