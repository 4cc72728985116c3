# 29. A removed person was still heard through an owner that was cut off

**Found by** a model that followed up the leads in this journal.

**Showed as** this. An owner loses the store, and its room moves. Eve and Ada have no signalling, or a gateway that is cut off too, and stay behind. Eve is removed, with a 200.
The two heard each other for 80 s, or with such a gateway for as long as anybody watched.

**Cause.** Only the store, or a Go client with a proof, could tell an owner that it was replaced. A browser cannot send the proof.

**Fix.** The successor tells it, over a link of its own (`worker/evictions.go`). It sends the request that begins a drain, with a claim whose cause is a failure. It waits half a second first,
as the old owner may be serving those who are still moving. It dials again every 4 s at most, for ten minutes, until each room's request is answered. This is the worker's job and not the
room's, so it goes on if the meeting ends or moves.

A build from before takes the request for a drain's. It stops the room to hand it over, and the successor then closes the stream, so by its code it is stopped too. We did not run that.

**Test.** `TestAnOwnerThatIsCutOffFromTheStoreHearsOfItsSuccessor` failed before. In `leads/zombie`, in both forms, the two last heard each other 0.5 s after the removal.

The fix disarmed `TestAZombieCommitsNothing`: its zombie was stopped before it could write, so the mutant without the store's check of epochs survived. That zombie is now hidden from its successor.

A model that tested this fix found the same after a drain that failed. The next claim names the successor, so nobody told the first owner, which went on while clients sent to it.
It knows that it was replaced, so it now stops after 3 s with the store up and no handoff under way. `TestAnOwnerWhoseDrainFailedStopsThoughClientsStay` failed before.

Another found that the fix silenced a call whose gateways were cut off with the owner. The owner stopped, and they could not learn of its successor. It now passes the claim on to them, as in a drain
(`TestGatewaysThatAreCutOffWithAnOwnerLearnOfItsSuccessorFromIt`, which failed before).

**What is left.** An owner that neither the store nor its successor can reach, and whose clients bring no proof, cannot tell that from an outage of the store, which media must outlast.
The same holds if the successor dies before it has got through, and for an owner whose drain fails as it loses the store.

**Cost.** Each successor of a dead worker dials its address some 150 times. Somebody without signalling loses media half a second after such a takeover, as after a crash.
