# 4111. Two cells that had borrowed from each other never stopped

**Found by** a model that tested cells. One cell's workers were lost for 3 s. Its rooms filled the other cell, which borrowed the fresh workers in its turn. Over half of the rooms then ran in the wrong cell for as long as anybody watched.

**Cause.** A cell returned its loans only when its own workers could carry its rooms and its guests' too. So each waited for the other.

**Fix.** "Enough" goes by the cell's own rooms. It then returns all its loans if the rest of its workers would carry the guests too, and otherwise one at a time while they would. Each return makes space in the other cell.

| Tried, with 30 workers a cell in virtual time | Result |
| --- | --- |
| Return everything once the cell's own rooms would fit | A lender with guests reached a load of 0.83, and refused joins |
| Return one at a time, while the load stays at the target of 0.6 | Three cells each stopped at exactly 0.60, with 1,322 rooms away for good |
| The same up to 0.64, which is just short of borrowing again | All rooms are home within 66 s for two cells, and 72 s for four |

The higher limit applies only after the 30 s, so that an empty loan does not come and go at each step.

**Test.** `seeded.TestCellsThatHaveBorrowedFromEachOtherBothStop`.

**Cost.** Crossed loans can take two rounds of 30 s. While a cell could return loans, each step plans its reserve up to twice more.
