# 4628. Another cell's rooms made a cell seem too small for its own

**Found by** a model that asked why crossed loans needed [two mechanisms](4563-small-cells-kept-crossed-loans.md), and came home in rounds 30 s apart.

**Cause.** Whether a cell's own workers are enough leaves out what other cells have on them. It left out only the measured part. A room that has just left a lender is still in that lender's heartbeat, and so counted as another cell's newcomers.
That ended the spell, and the 30 s began again.

**Fix.** The unmeasured part is left out too. Bringing single rooms home is then quick enough by itself, so the stepwise return of [4111](4111-mutual-loans-never-ended.md) and its higher limit are gone.

| Seconds until all rooms are home, and the highest load | Cells of 2 | Of 3 | Of 30 |
| --- | --- | --- | --- |
| Before | 88; 0.65 | 88; 0.64 | 55; 0.64 |
| With the fix | 20; 0.64 | 21; 0.63 | 29; 0.64 |
| And with one mechanism | 21; 0.60 | 20; 0.58 | 28; 0.60 |

**Test.** `seeded.TestCellsThatHaveBorrowedFromEachOtherBothStop` now allows 40 s, where it allowed 80 to 120.
