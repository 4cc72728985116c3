# 4343. After a rollback, a recording of tracks could not be finished

**Found by** a model that tested upgrades and rollbacks. It was never released.

**Showed as** a recording that stayed `finishing`, with "cannot unmarshal number 2-1". A new recorder had recorded a camera in VP9 before the upgrade was finished, and the cluster was then rolled back.

**Cause.** A run in a better codec has a key in the manifest that 614bbe3f refuses, and the recorder took those codecs at any version.

**Fix.** An assignment has the room's version, and a recording of `tracks` takes VP9 and AV1 only from version 7. An older owner names none, which counts as too old. A programme's parts are H.264 either way.

**Test.** `recorder.TestTracksAreKeptInVP8WhileAnOlderRecorderMayFinishThem` has the rule, and was written with it.

**Cost.** Until an upgrade is finished, such a recording keeps a room's cameras in VP8, as it did in 614bbe3f.
