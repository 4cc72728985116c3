# 1115. A misleading `rotate use`, and no alert for relays

**Found by** a model that followed the operator's manual.

**Showed as** a second `lantern credentials rotate use` that said `add` comes first, though both had been run. And `LanternRoleIsAbsent` stayed quiet with every relay down.

**Cause.** `use` took a missing folder of new credentials to mean that none had been made. The alert left relays out because they are optional, and `absent` would fire in every cluster without them.

**Fix.** `use` says that the newest credentials are already in use. It still fails, so that a script which has forgotten `add` stops. The alert fires if relays were scraped in the last hour and none answers.

**Cost.** Removing the last relay on purpose pages for an hour, unless the alert is silenced.

**Tests.** `TestASecondUseSaysThatTheFirstIsDone`, and a case in `deploy/monitoring/alerts_test.yaml`. Both failed before.
