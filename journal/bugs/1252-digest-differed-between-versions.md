# 1252. A repeat got 400 at a gateway of the other version

**Found by** a model that tested the upgrade.

**Showed as.** A keyed `POST /rooms` with empty metadata, repeated unchanged during an upgrade, was said to have another body.

**Cause.** Our fix of [1026](1026-empty-settings-were-ignored.md) gave two fields presence, and so changed the encoding from which the digest is made.

**Fix.** The digest leaves those fields out when they are empty, as it always did.

**Test.** `TestEmptySettingsHaveTheDigestThatTheLastReleaseGaveThem`.

**Cost.** Two bodies that differ only in such a field count as the same under one key.
