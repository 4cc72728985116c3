# 1250. An older worker acknowledged fields that it ignored

**Found by** a model that tested upgrades.

**Showed as** a moderator who was told that she had hidden somebody, or turned message webhooks on, in the middle of an upgrade. Neither had happened.

**Cause.** Only the admin API held such changes back from workers of the last release.

**Fix.** A gateway refuses them for clients too. Since it cannot refuse a repeat by itself, it passes that on with no change in it, and the log rejects it.

**Test.** `TestNoOlderWorkerGetsAChangeThatItWouldMisread` fails without it.

**Cost.** None. It still happens if a new client meets both an old gateway and an old worker.
