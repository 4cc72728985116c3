# 4860. A track's egress across a change of codec named its last file

**Found by** a model that tested the recorder, as a lead.

**Showed as** an egress whose `file` was `NAME-2.mkv`, with no word of the file that had been asked for.

**Cause.** A Matroska track has one codec, so each run is a file. `file_results` listed them all, but the older field `file` was overwritten by each in turn, and nothing told an app that expects one file to look further.

**Fix.** `file` is the first of `file_results`, and `details` says how many there are. We could have had one file by keeping publishers to VP8 while an egress runs, but that would lower the picture for the whole meeting.

**Test.** `model.TestATrackThatChangedItsCodecHasTheFileThatWasAskedForAndSaysThatMoreFollow` failed before.

**Cost.** None.
