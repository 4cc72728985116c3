# 1741. A spool that came late was deleted

**Found by** a model that read what was left of [bug 1474](1474-a-recorder-lost-what-it-held.md).

**Showed as** a hole of up to 10 minutes that nothing could fill, though the recorder's disk had survived.

**Cause.** If another recorder had finished the recording meanwhile, the one that came back logged a warning and deleted the only copy.

**Fix.** It stores that media under `late/`, as files that play by themselves. The finished files must not change, since the app may have fetched them. A recorder also looks at its spool after each recording, in case it alone could not store.

**Test.** `TestASpoolLeavesAFinishedRecordingAloneAndIsKeptBesideIt`. Its earlier form expected the deletion.

**Cost.** None.

**Still open.** If the machine is lost while the storage is down, no copy is left. Keeping one takes a second recorder for each recording, or a way for recorders to send each other their backlogs. They know nothing of each other, and we built neither.
`TestWhatARecorderCouldNotStoreOutlastsItsMachine` is expected to fail.
