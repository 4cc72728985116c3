# 4563. Small cells still kept their crossed loans

**Found by** a model that tried to break the fix of [4111](4111-mutual-loans-never-ended.md). In cells of two or three workers at a load of 0.52 to 0.56, most rooms were still in the wrong cell after 110 s.

**Cause.** That fix returns one worker at a time, and we had tried it only with 30 in a cell. In a small cell one worker is so much of the capacity that the first step passes the limit on both sides.

**Fix.** Once its own workers have been enough for 30 s, a cell also brings single rooms home from the loans that it cannot return yet. Their new worker may become 1.5 times as full as the lender, which is short of what balance would undo.

**What failed.** We tried single rooms alone, with no stepwise return, since that is one mechanism fewer. Cells of 2 then still had 119 rooms away after 72 s, and four cells of 30 had not finished either.

**Test.** `seeded.TestCellsThatHaveBorrowedFromEachOtherBothStop` now plays cells of 2 and 3 too.

**Cost.** Small cells take about 95 s, in three rounds. Each seems to end when a move makes the cell's own load look too high for a moment, which starts the 30 s again. We did not prove that.
