# 4112. One worker with a cell divided the autoscaler's signal by the number of shards

**Found by** a model that tested cells. Nine workers served three shards, and the manual's query gave 9. Once one worker had `--cell`, it gave 3.

**Cause.** A shard's leader replaced the series with no cell by its cell's as soon as any worker named a cell.

**Fix.** The series with no cell stays until the last worker has one. A leader cannot see every cell, so it reports its own rooms' need times the number of shards. The query takes the greatest, which errs on the side of too many workers. The chart's queries now name their cell.

We weighed reporting only what the workers with no cell carry. That shrinks as rooms move, which is wrong for a fleet that is one group of machines with changing flags.

**Test.** `placement.TestTheFleetsNeedOutlastsTheFirstWorkerWithACell`.

**Cost.** In a change-over the fleet may be larger than it needs, by the unevenness of its shards.

**Left.** The chart still sets the first group to its minimum when `cells` is set. That has the cause of bug 4121.
