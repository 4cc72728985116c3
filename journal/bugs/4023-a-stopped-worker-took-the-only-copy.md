# 4023: a worker that was stopped in an outage took the only copy of idle rooms with it

**Found by** a model that followed up a lead of the tests of backups, on real processes.

**How it showed.** The store went down, and a worker with only the logs of ended meetings got SIGTERM and exited. The disks then turned out to be lost, and a stranger got into a locked, saved room.

**Cause.** A stopping worker waited 2 s for such logs to be moved, or 10 s for rooms that nobody used, whatever the store did.

**Fix.** A worker that is told to stop while a shard is down stays for that shard's rooms with saved settings or removals. It goes once a leader has answered its `Sync`, which is after any roll call.
Waiting in every outage would have been simpler. But a cluster that is stopped all at once, as by `helm uninstall` or a machine's shutdown, would then keep its workers for as long as their supervisor allows, which is a day or for ever.

**Tests.** `seeded.TestAWorkerThatIsStoppedInAnOutageHandsItsIdleRoomsBackFirst` fails without the fix, as a mutant shows, and the test beside it has the cluster that stops at once. The finder's scene is right.

**Cost.** An operator who stops the store first and such a worker afterwards needs a second SIGTERM, as the worker's log then says.
A worker that is told to stop before it has noticed the outage, which takes 750 ms, still goes.
