# 1740. A recording was lost together with the store and its recorder

**Found by** the model that fixed [bug 1475](1475-a-recording-was-never-finished.md).

**Showed as** parts in the storage that nothing would ever join. So it was with a recording that had failed because no recorder finished it within a day.

**Cause.** Only the room's log and the recorder's memory had the recording's room, format, start and holes.

**Fix.** Each part's manifest now has those too, as the owner last told them. `lantern recordings salvage` finishes a recording from its manifests, by the recorders' own code.
A recorder that outlives the store now uses that last word as well. It used the first, and so left out the holes that the owner had listed since.

**Not chosen.** Recorders could sweep the storage by themselves. But two clusters may share a storage and their keys, and each would take the other's interrupted recordings for lost, and cut them short for good. The loss of a store needs an operator anyway.

**Tests.** `TestARecordingIsFinishedFromItsPartsAlone`, and on real processes `TestARecordingIsSalvagedThoughTheStoreAndItsRecorderAreLost`.

**Cost.** About 400 bytes in each manifest. A list takes a request for each recording in the storage.
