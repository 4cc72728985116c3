# 4071: most kinds of takeover billed nothing for the unlogged time

**Found by** two models that compared summaries with their clients' sockets, through one kind of takeover after another.

**Showed as** bills up to 39% too low, with `estimated_bytes` 0: after a crash with no spare worker, a failed drain, a worker that was cut off or unreachable, and a restore of the store's disks.
Standbys' readings had since mended those cases in which the standby hears the worker and takes over.

**Cause.** The estimate ended at the claim's `silence_us`, which was made for media. Only two kinds of verdict set it, and only in their own round. An owner that handed its room back left out all that it had not logged.

**Fix.** Every claim of a takeover has `last_ran_us`, and a hand-back carries the totals. [The journal of usage](../usage.md#running-totals) has the rules.

A reading was also taken if it was up to 2.25 s old, with nothing estimated, which broke the manual's bound for a steady stream. Each now says when the next is due, and counts only if that had not passed when the owner stopped.

**Tests.** These failed without the fix: `TestABillDoesNotDependOnHowItsOwnerEnded` (12% low with no spare, and 17% for a crash in a drain), `TestAHandBackKeepsWhatWasNotLogged`, and `TestAReadingCountsOnlyUntilTheNextIsOverdue` (4% low).

**What the review found.** The store itself releases a room that it finds on an old disk. To take the time of that release would have billed the disk's age, so such a claim ends at the start of the outage. `store/lead/lastran_test.go` has that case, and claims that wait for a worker.

**Cost.** A claim grows by 10 bytes. Rooms of version 6 keep the old rule, since the last release must replay them alike.
