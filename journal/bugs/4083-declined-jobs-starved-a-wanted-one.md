# 4083: declined jobs kept a wanted one from being offered

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** an agent that wanted only Zoe's job, and was not offered it in 45 s. She had joined after 150 others.

**Cause.** An owner offered the first 16 vacancies that were not on offer, in the order of joining, and forgot an offer after 2 s. It hears of no refusal, so the earliest people took every turn.

**Fix.** It remembers when each vacancy was last offered, and begins with those that have waited longest. A new one comes first.

**Test.** `TestDeclinedJobsKeepNoOtherFromBeingOffered`.

**Cost.** A sort of the vacancies at each look, and one time for each.
