# 29. A removed person was still heard through an owner that was cut off

**Found by** a model that followed up the leads in this journal.

**Showed as** this. An owner loses the store, and its room moves. Eve and Ada have no signalling, or a gateway that is cut off too, and stay behind. Eve is removed, with a 200.
The two heard each other for 80 s, or with such a gateway for as long as anybody watched.

**Cause.** Only the store, or a Go client with a proof, could tell an owner that it was replaced. A browser cannot send the proof.

**Fix.** [Later owners tell it](../zombies.md#who-stops-whom), over links of their own (`worker/evictions.go`). They dial again every 4 s at most, for ten minutes. This is the worker's job and not the
room's, so it goes on if the meeting ends or moves.

A build from before takes the request for a drain's. It stops the room to hand it over, and the successor then closes the stream, so by its code it is stopped too. We did not run that.

**Test.** `TestAnOwnerThatIsCutOffFromTheStoreHearsOfItsSuccessor` failed before. In `leads/zombie`, in both forms, the two last heard each other 0.5 s after the removal.

The fix disarmed `TestAZombieCommitsNothing`: its zombie was stopped before it could write, so the mutant without the store's check of epochs survived. That zombie is now hidden from its successor.

A model that tested this fix found the same after a drain that failed. The next claim names the successor, so nobody told the first owner, which went on while clients sent to it.
Stopping it after 3 s caused [171](171-stranded-owner-stops.md). The log now lists the owners that may still run, which also covers a successor that dies before it has got through.
`TestAnOwnerWhoseDrainFailedStopsThoughClientsStay` and `TestAnOwnerHearsFromALaterOneIfItsSuccessorDies` failed before.

Another found that the fix silenced a call whose gateways were cut off with the owner. The owner stopped, and they could not learn of its successor. It now passes the claim on to them, as in a drain
(`TestGatewaysThatAreCutOffWithAnOwnerLearnOfItsSuccessorFromIt`, which failed before).

An owner that only gateways can reach is told through one of them (`TestAGatewayTellsAnOwnerThatNoWorkerCanReach`, `TestAGatewayPassesEvictionsOn`, `TestEveryGatewayIsAskedToPassEvictionsOn`). The last two were each seen to fail with their half of the relay taken out.
At first one gateway was picked at each attempt, and it could take many to find the one with a way there. Now 8 are. To ask all would have 150 successors and 100 gateways dial one worker 15,000 times in every 4 s,
so `TestEveryGatewayOfALargeFleetIsAskedToPassEvictionsOn` is marked as expected to fail.

**What is left has no fix.** Take an owner that nothing reaches which knows of the new claim, and the same owner in an outage of the store with its other links down. It is sent the same bytes at the same times in both,
so it does the same in both, and P7 says that it forwards in the second. Nor can the removal wait until the old owner has stopped: a dead worker looks the same from outside, so no room could remove anybody after a crash.
`TestAnOwnerThatNoServerCanReachStops` is marked as expected to fail.

**Cost.** Each successor of a dead worker dials its address some 150 times, and has gateways do so up to 8 times as often. Somebody without signalling loses media half a second after such a takeover, as after a crash.
