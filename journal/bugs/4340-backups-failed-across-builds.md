# 4340. No backup worked between the last release's command and newer gateways

**Found by** a model that tested upgrades with the released command. No release had the bug.

**Showed as** `answered "200 OK", and not as a lantern gateway does`, in both directions.

**Cause.** A change for speed made the bodies of two routes protobuf, by their path alone.

**Fix.** A gateway answers in protobuf only if the request accepts that, and the client goes by the answer's type. A restore's requests are JSON again, so that nothing has to be detected. A released command does not know of rooms that fail, so it gets an error for them.

**Test.** `TestBackupsWorkThroughAnUpgradeAndTheLastReleasesAreRestored` in `cmd/lantern` failed before.

**Cost.** A restore's calls are back to 20 KiB. [The restore by dates](../restore-by-dates.md#cost) has the time.
