# 4041: a resume unsubscribed the Go SDK from those who had not spoken

**Found by** a model that ran LiveKit's real clients and agents through faults. Another found Flutter's case in its source.

**Showed as** a client that never heard somebody who had joined muted, once it had resumed. A track from which it had unsubscribed also played again.

**Cause.** A sync was taken for all that the client had chosen. The Go SDK lists each track that has brought no packet, and Flutter each that has not arrived. The histories of the SDKs for Android and Swift show that they did the same before 2.23.2 and 2.10.2.

**Fix.** Her choices are now in both descriptions of her call. A sync's subscriptions count only for the SDKs that list their app's choices, where it still brings what was sent into a dead socket.
The same mistake enabled disabled tracks again for the Rust SDK and those for Android and Swift, whose syncs list none. `habits.go` has both lists.
The report proposed to take a sync's word for the tracks that she had been given. That would not have helped the Go SDK, which had been given the muted one.

**Tests.** `TestASyncUnsubscribesOnlyWhereItListsTheAppsChoices` and `TestHerChoicesOutlastAGatewayWhereHerSyncLacksThem`.

**Cost.** A new token at each of her choices, with a few bytes for each track. Beyond 512 tracks it lists none. A successor then keeps what she was receiving until her sync, as it does after a gateway of the last release.
