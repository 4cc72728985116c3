# 4611. A new second standby was not posted in the media

**Found by** a model that tested two standbys. Clients lost their signalling silently, a room's second standby was replaced, and 6 s later its owner and first standby died together. Its people were dark until signalling returned.

**Cause.** While a session lasts, the owner posts a route only to somebody who has not confirmed her standby, and clients confirm only the first.

**Fix.** When only the second changes, the owner posts everybody her route after half a second, and again after a second.
A confirmation of the second was considered and not built. It would cost each client a message through the gateways, and released clients would never send it.

**Cost.** Each such change costs a person two routes on each talker slot. Somebody who loses them all keeps only her first standby. `seeded.TestANewSecondStandbyIsPostedAgainAfterALossOfTwoSeconds` is marked for that.

**Test.** `seeded.TestANewSecondStandbyIsPostedToEverybodyTwice`.
