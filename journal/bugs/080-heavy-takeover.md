# 80. A heavy takeover broke the successor's link to the store

**Found by** a model that tested overload.

**Showed as** 2.7 to 5 s without acknowledgements in a healthy worker's own call, when it took 1,500 rooms with 330 MB of logs over 1 Gbit/s.

**Cause.** The leader queued every log at once. The link overflowed at 128 MiB and was closed, and the next link's `Sync` brought them all again.

**Fix.** A log of over 4 KiB waits while 4 MiB are queued on its owner's link, and each round sends what now fits. It is read from the table then, and only if the claim still stands.

**What was rejected.** The bulk queue, as the report proposed. Its budget is 16 MiB a second, so that takeover would last 20 s.

**What failed.** At first a log waited if *any* of a worker's links was backed up. A model that tested the fix cut a worker's path to the leader: it tunnelled, but the dead link held its rooms for 26 s.

**Test.** `TestALargeLogWaitsWhileItsOwnersLinkIsBackedUp`, `TestALogDoesNotWaitForALinkThatItsOwnerHasLeft`.

**Cost.** A takeover sends at most about 400 MB a second to each successor.
