# 1477. A recorder's reports can overtake each other (open)

**Found by** one run of `TestAStreamOutlastsItsServerAndKeepsItsKeySecret` on a crowded machine.

**Showed as** the webhooks `interrupted`, `active` and `interrupted` for one loss of the stream's server. The worker logged all three in one millisecond, for the same part.

**Cause, from the logs and by reading.** No report waits for the last, and none has a number. A routine report, which still said that the recorder was capturing, was due 18 ms before those entries. The one that told of the failure must have passed it.

**Next.** Number the reports, and have the owner act on none that is older than its holder's newest. That has not been tried.

**Test.** None shows it on purpose. The test above fails if the failure comes within milliseconds of a routine report.
