# 4001. New tests shared cores, and a failure's complaint was cut off

**Found by** a model that read the queue of tests after CI had failed ([4000](4000-a-drain-preferred-a-young-lender.md)).

**Showed as** a test of 24 servers that shared two cores with another test, and as CI's last lines, which named that test but not what it had complained of.

**Causes.** `times.txt` listed only slow tests, so one that it lacked counted as quick. And the queue repeated each failure with its complaint first, so a cleanup's log pushed that out of the tail that CI keeps.

**Fix.** The file now lists every test, and one that it lacks gets a process and cores of its own. Just before its count, the queue prints one line for each failure, with its name and its complaint.

We weighed treating an unlisted test as slow only in packages that start clusters. That needs a list of such packages, which goes stale in the same way.

**Tests.** `TestEachTestIsInOneJobWhateverTheRecordedTimes` and `TestATestCannotVanish`.

**Cost.** `times.txt` has about 1,700 lines in place of 400. A new quick test costs a process until the file is written again.
