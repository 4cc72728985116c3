# 4861. A spool that did not follow its part's manifest was dropped

**Found by** a model that read the recorder.

**Showed as** a spool that was deleted with none of its media stored, and nothing in the log. We showed it in a test, and not on real processes.

**Cause.** A recorder stored the batches from the one after the manifest's last. If it had no such batch, it took all for stored. But its batches may also begin later than that: the storage may have lost the part, or a finisher may have removed it just after the recorder found the recording open.

**Fix.** Such batches become files under `late/`, as those of a finished recording do, and the log says so.

**Test.** `parts.TestASpoolThatNoLongerFitsItsPartIsKept` failed before.

**Cost.** A spool can put media under the folder of a recording that an app has deleted.
