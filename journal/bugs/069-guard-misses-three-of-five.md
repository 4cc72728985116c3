# 69. The guard against mass silence missed three workers of five

**Found by** a model that checked a record of clients' requests.

**Showed as** three healthy workers failed in a blip of their links to the store.

**Cause.** Workers that go silent together take most of each other's observers along. So they became suspects one by one, and each verdict was reached alone. A worker that had just been failed no longer counted as silent.

**Fix.** One that has just been failed counts toward the guard. And a quick verdict is withheld if even a single observer misses another worker.

**What failed.** The report's fix, the first of those, was not enough: the quick verdict came before the guard had anything to count. The first test passed without any fix, since the victims must not be neighbours in the ring.

**Test.** `TestTheGuardCountsAWorkerThatHasJustBeenFailed`, `TestWorkersThatGoSilentWithMostOfTheirObserversCountAgainstAQuickVerdict`.

**Cost.** One faulty observer can turn a quick verdict into an ordinary one, of 300 to 450 ms.

**Later,** the same script failed one worker in 2 blips of 12, by the slow rules. Its observers had missed it at once, but the other two had taken theirs along, and their last heartbeats had only just come.
So they were 125 ms overdue at its verdict, and the guard counted from 150. Once any worker is lost, it now counts from 100. `TestTheGuardCountsWorkersWhoseHeartbeatHadJustCome` failed before, and the script passed 30 blips of 30.
A real crash is no slower for it, since gateways confirm that.

**Left.** A worker that really dies under the guard, while no gateway reaches the store, is not replaced until one does. Nothing then tells it from the living, since a partition closes links too.
A wrong verdict would stop a call that has media, and a right one would gain nothing: gateways learn of a new owner only from the store, so nobody could be told the route.
Other witnesses do not help: the workers that observe it, and a reset from its machine, say the same of one behind a firewall that rejects. A successor on its address is proof, and is heeded already.
So the only harm is a takeover that starts when a gateway is back, and not before. On real processes, with three workers of five and both gateways cut off, a killed worker's sound was back 1.7 to 1.8 s after the heal.
With only the gateways cut off, so that no guard held the verdict, it took 1.5 to 1.9 s (three runs each). A wrong verdict would silence a live call from when its worker has the store again until the gateways do.

We left the rule as it is. `TestAWorkerThatDiesUnderTheGuardIsReplacedWithNoGateway` is marked as expected to fail, and `TestAWorkerThatDiedUnderTheGuardIsReplacedOnceGatewaysAreBack` bounds the wait.

We looked at this again once there were standbys, since a right verdict would now move media with no gateway. But a wrong one would still silence every client that has no pair to the standby, and the store still has nothing to tell the two apart. We built nothing.
