# 225. Losing most disks started no era if the clock had gone back

**Found by** a model that read the store for what a step of the clock can do.

**Showed as** a store that logged a new era and served the old one. A loss then went unannounced, unless a witness knew of it.

**Cause.** A comparison's era is above the stamps' and the clock. One that a witness began is only in the log, and may be above both.

**Fix.** The first fence after such a comparison goes above the log's era too.

**Test.** `TestLosingMostDisksStartsAnEraThoughTheClockHasGoneBack`.

**Cost.** None.

**Left.** If the nodes compare logs again before that fence commits, they have forgotten why, and the fence stays in the log's era.
No fix was tried. `TestASecondComparisonKeepsTheEraThatLostDisksCalledFor` is expected to fail.
