# 4110. A cell that returned a worker refused every join

**Found by** a model that tested cells. Two cells were at a load of 0.52, and one's workers were restarted in turn. After each restart that cell refused joins to its running meetings for 4 to 5 s. With lenders at 0.56, rooms were still away after 95 s.

**Cause.** The load and the capacity were sums over different workers. A returning worker's capacity left the reserve at once, while what it carried for its own cell stayed in the load. The borrower then thought itself full, refused joins, and borrowed the same worker back.

**Fix.** `Placer.burdenOf` gives the load for a chosen set of workers, and counts another cell's load only on a worker of that set. Admission, borrowing and verdicts each name the set whose capacity they divide by. Two corrections that callers made for themselves are gone.

**What failed.** We first left a returning worker out of the load altogether, and judged "enough" by the cell's own rooms alone. A lender that was crowded with guests then gave back the workers that it had just borrowed, and reached 0.83. See [4111](4111-mutual-loans-never-ended.md).

**Test.** `seeded.TestWorkersAreReturnedToLendersAtTheTargetLoad`. The earlier test of returns had idle lenders.

**Cost.** None that we measured. Nothing stored changes.

**Kept.** A mutant with this bug fails that schedule.
