# 1250. An older worker acknowledged fields that it ignored

**Found by** a model that tested upgrades.

**Showed as** a moderator who was told that she had hidden somebody, or turned message webhooks on, in the middle of an upgrade. Neither had happened.

**Cause.** Only the admin API held such changes back from workers of the last release.

**Fix.** A gateway refuses them for clients too. Since it cannot refuse a repeat by itself, it passes that on with no change in it, and the log rejects it.

**Test.** `TestNoOlderWorkerGetsAChangeThatItWouldMisread` fails without it.

**Cost.** None.

**Old gateways.** One of those drops the fields that it does not know, whichever worker is behind it. So both clients send such a change in a new field of the request, `new_change`. An old gateway drops that whole, and the room rejects what is left, in words that do not mention the upgrade.
Comparing the answer with the request would come too late, since the rest of the change has been made by then. `TestAnOlderGatewayCanReadNoPartOfAChangeWithANewField` and its twin in the SDK cover this.
