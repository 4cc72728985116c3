# 1200. A rejoin erased and locked a LiveKit client's own attribute

**Found by** a model that tested LiveKit's clients.

**Showed as** a hand that could never be raised again, once the app had lowered it and her gateway had restarted.

**Cause.** The token with which such a client comes back carries her own values. The room took them for the app's, imposed its old deletion, and held the key.

**Fix.** Where a token's attributes are editable, a deletion frees the key, and is forgotten once she sets it again.

**Test.** `TestAHandThatTheAppLoweredCanBeRaisedThroughARejoin` fails without it.

**Cost.** None.
