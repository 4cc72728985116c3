# 320. Webhooks' ids fall after a restore that nobody witnessed. Open

**Found by** a model that tried to break the fixes to rooms.

**Showed as** new events with ids below delivered ones, which an app skips, and no `events.lost`. Every disk had been restored, and every server and client had died.

**Cause.** An id is an epoch and a position, and the restored log gives out both again. With no witness no era starts.

**Not fixed.** No fix was built. Nothing tells this from a plain restart of the site, so epochs would have to leap at every break, and workers and gateways of each release rely on a claim adding one.
An `events.lost` alone would not stop the app from skipping what follows. The runbook's step after a restore starts an era, whose epochs are higher.

**Test.** `TestEpochsRiseAfterARestoreThatNobodyWitnessed` is expected to fail.
