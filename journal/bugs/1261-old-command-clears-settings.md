# 1261. The last release's `lantern rooms create` cleared settings

**Found by** a model that tested our fix of 1026.

**Showed as.** Run against new gateways with only a policy, it erased the room's saved metadata and size.

**Cause.** It always sends `"metadata": ""` and `"expected_size": 0`, which now mean what they say.

**Fix.** A gateway knows that command by the shape of its request: Go's default user agent, no content type, no key, and both fields in sorted order. Its empty values count as left out.
At first we only added a step to the changelog, since its body alone cannot be told from that of an app which wants to clear both.

**Test.** `TestTheLastReleasesCommandClearsNoSettings`.

**Cost.** A Go program whose request has that very shape cannot clear a setting until it sends a content type or a key. An app of its own that sends empty values for "leave it" must still follow the changelog's step.
