# 1100. A session's URL died with its key

**Found by** models that tested WHIP and WHEP, and deployment.

**Showed as** 404 for the `DELETE` of a stream that stayed on the air, after a rotation of keys.

**Cause.** The URL was sealed under the gateways' key, and `rotate retire` cannot know which of those keys a stream holds.

**Fix.** The URL needs no key. It was sealed only so that its secret could not be used on a WebSocket. Such secrets now begin with a mark, and gateways take a marked secret from no client.

**Test.** `TestASessionsURLOutlastsEveryKeyAndKnowsEachSectionsUsername` fails with a sealed URL, and `TestNoClientCanUseTheSecretInASessionsURL` without the check.

**Cost.** The URL shows the room's name to whoever decodes it. URLs are still sealed until an upgrade is finished, since an older gateway lacks the check.

**What else was considered.** Logging the key's id with the join would keep an old gateway key alive for as long as any stream runs, which can be months.
