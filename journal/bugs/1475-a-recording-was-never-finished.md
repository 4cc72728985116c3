# 1475. A recording that the store had lost was never finished

**Found by** the model that built recording.

**Showed as** parts in the storage and no final file, after a store was founded again.

**Cause.** A recorder took "no such recording" to mean that it was over. It even dropped its backlog.

**Fix.** It now stores what it holds, waits for any other holder's backlog, and finishes the recording by itself. That is harmless if the room has only forgotten a finished recording, since a result is written once.

**Test.** `TestARecordingIsFinishedThoughTheStoreHasLostIt`.

**Cost.** None. There is still no webhook, since those come from the log.

[Bug 1740](1740-a-recording-that-nothing-knew-of.md) has the case in which the recorder is lost too.
