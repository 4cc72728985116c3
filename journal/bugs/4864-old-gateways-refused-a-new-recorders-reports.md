# 4864. After a rollback, each recording kept a recorder's place for good

**Found by** a model that upgraded from the last release and rolled back by the manual. The bug was never released.

**Showed as** recorders that took no recording after six had ended, with no error in their logs.

**Cause.** The fix of [bug 4541](4541-a-streams-hole-in-an-outage.md) added a field to a recorder's reports. Those are JSON, and a gateway of the last release refuses a field that it does not know. So the job's last report was repeated for ever. The manual's rollback also left recorders out.

**Fix.** A recorder reports its lapses only once the room's version is 7, and gives a job up if a report is refused as malformed. The manual names recorders in the rollback.

**Tests.** `TestLapsesAreReportedOnlyOnceTheUpgradeIsFinished` and `TestAReportThatIsRefusedAsMalformedIsNotRepeatedForEver` in `recorder`, and the finder's case.

**Cost.** Until an upgrade is finished, a stream's hole in a store outage is dated as the last release dates it.
