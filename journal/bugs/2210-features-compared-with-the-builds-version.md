# 2210: the next release would have ended every LiveKit call

**Found by** a model that tried the product as an app that moves from LiveKit. It raised only the two constants in `internal/version`, and followed the guide to upgrading. All four people were out for good once the gateways had rolled.

**The cause.** Gateways asked whether a shard had committed *their own build's* version, and took "no" to mean that LiveKit's clients, recordings and moves were too new. That was true only for the one release that brought those features.
Version 5 had 15 names in the code, and nothing showed which comparisons meant "5" and which meant "the newest".

| Option | Verdict |
| --- | --- |
| Change the three comparisons to 5 | The next feature would copy the old form |
| One table of features in `internal/version`, and no method that asks "is it upgraded?" outside the store | Chosen. `shards.Set.Upgraded` is gone, so a gateway or worker can only compare with a row |

**The fix.** Version 6 is open, and version 5 is the oldest that may run beside it. So every gate for a feature of version 5 is deleted, with 11 tests and 3 mutants that only checked those gates. About 380 lines went.
Rows up to 5 stay in the table where replay needs them.

Three things looked like support for version 4, and had to stay:

- `Request.new_change`, which the released clients send. Gateways still read it, and our clients no longer write it.
- The digest of a `POST /rooms` leaves out empty settings. Stored answers have such digests, so a repeat across the upgrade would otherwise get a false 400.
- `Worker.shares_links` is in stored claims.

**A trap on the way.** A header was written with `Version()`, which is at least the last release's, but its reserve was written only if the *stored* version had one. Raising `Previous` alone would have written version 5 headers with no reserve on top of version 4 data, which nothing can read.
The reserve is now always written, and `TestAHeadersBytes` reads both versions.

**Tests.** `TestEveryKindOfClientAndARecordingOutlastAnUpgradeAndARollback` upgrades, rolls back and upgrades again under our Go client, two of LiveKit's clients, ffmpeg's WHIP and a recording. It failed with the build whose constants alone were raised.
`format-5-version-5.zip` and `meetings/b198e301.zip` hold the release's data. The writer of the second had stopped working, since it waited for late eras, which no longer exist. It now also plays a lesson with a breakout.
