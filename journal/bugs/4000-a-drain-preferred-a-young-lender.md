# 4000. A drain preferred a young lender, and a test looked too soon

**Found by** CI, and traced by a model that repeated the suite's tests. `TestAFleetOfTheLastReleaseChangesOverToCellsUnderCalls` failed in 1 of 42 runs, with a room on another cell's worker. With 24 rooms in the cell it failed in 7 of 10.

**There were two causes,** and CI's output did not keep enough to tell which of them it had met ([4001](4001-the-queue-hid-a-complaint.md)). Both begin when the last drain leaves a cell with one sound worker, so that its shard borrows another as a standby.

1. A drain gives a bonus to a worker that has just started, since that one is probably upgraded. It gave the bonus to lenders too, and in a rollout the lender is the youngest of all. The room then moved twice.
2. If the cell's only worker stutters, the room rightly goes to the lender, and returns after 90 s. The test looked at once.

**Fix.** To a drain a lender has no youth, and seems 0.3 fuller. The test waits up to two minutes for the room's return, and each test of cells gets four cores, since its 24 servers keep a core and a half busy.

**Test.** The wait alone would hide the first cause, so `placement.TestADrainPrefersTheCellsOwnWorkerToAYoungerLender` plays that in virtual time. Without the fix it fails for pauses of 100 and 300 ms.
A model that checked the change confirmed that the test of real processes is now easier by itself, and proposed to wait only after a stutter. We kept the plain wait, since a drain also rightly passes over a worker that has stuttered, and no metric shows that.

**Cost.** A drain fills a cell's own workers up to 0.3 further before it uses a lender.

**Left.** A takeover or a new room still sees a lender as only a quarter fuller. We did not raise that, since a shard that borrows for load must be able to use its lenders, and the sums of bug 4110 have to be right first.
