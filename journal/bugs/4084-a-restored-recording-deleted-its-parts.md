# 4084. After a restore, a recording deleted all that it then recorded

**Found by** a model that copied the store's disks under a recording, stopped that, and then went back to the copy.

**Showed as** a recording that was `active` again for 15 s, and then `finished` with no hole. Its file had only what came before the first stop, and the new parts were gone.

**Cause.** `Finish` took any `recording.json` for its own result, and removed all of `parts/`. Nothing looked for that file when a part began.

**Fix.**

- A recorder that begins a part asks the storage whether the recording has a plan or a result. If so, it stops the recording through the admin API. The app had stopped it, so nobody is recorded against that wish, and it needs nothing new of a worker. The question runs beside the capture, so it delays no start.
- `Finish` lists the time between the result's stop and the room's as a hole.
- `Finish` removes only the parts that it has joined whole. That also keeps the backlog of a replaced recorder that arrives after the plan, which used to be deleted.

We did not move such parts to `late/`, as had been proposed. A bucket has no rename, and they play where they are.

**Tests.** `parts.TestWhatIsRecordedAfterARecordingWasFinishedIsKeptAndListedAsAHole` failed for both the hole and the part. `TestARecordingThatTheStorageHasAsFinishedIsStopped` in `e2e/recording` has real processes.

**Cost.** Each part begins with two more requests to the storage, and finishing reads each manifest once more.
