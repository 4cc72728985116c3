# 1477. A recorder's reports can overtake each other

**Found by** one run of `TestAStreamOutlastsItsServerAndItsRecorderAndKeepsItsKeySecret` on a crowded machine.

**Showed as** the webhooks `interrupted`, `active` and `interrupted` for one loss of the stream's server. The worker logged all three in one millisecond, for the same part.

**Cause, from the logs and by reading.** No report waits for the last, and none had a number. A routine report, which still said that the recorder was capturing, was due 18 ms before those entries. The one that told of the failure must have passed it.

**Fix.** A recorder numbers its reports. The log keeps the number of the last one that changed the recording, and an owner acts on no earlier one. A number in the owner's memory would be lost at a takeover, which is when reports wait and then arrive together.
A report that changes nothing is not logged, so an earlier one can still follow it. That tells of an interruption which really happened, and the next report ends it.

**Cost.** A few bytes in each entry about a recording. No release has stored such an entry.

**Test.** `TestAReportThatWasOvertakenChangesNothing` failed without the fix.
