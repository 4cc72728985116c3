# 27. A reload undid the API's attributes, or kept them against a newer token

**Found by** a model that tested the admin API, and a model that followed up the journal's leads.

**Showed as** an attribute that came back with the same token, one that outlived a newer token, one that nobody had set, and a deleted key that stayed locked.

**Cause.** All of an identity's keys shared one time, on the room's clock alone. A join kept every key as the API's, whichever value had won.

**Fix.** In version 3 each key has a ruling: its value, and the cutoff that a removal would have. A newer token with the key takes it over. The ruling then follows the newest token, so that an older one brings back neither its own value nor the API's.
A key is locked only while the token or a ruling has a value for it.

**Test.** `TestTheNewestWordOnEachAttributeHolds`. `api/attribute-undone`, `-stale`, `-adopted` and `leads/deleted-attribute` were wrong, and are right.

**Cost.** The API's values are twice in a snapshot. Past 64 rulings for one identity, the deletion of a key that her present token lacks is not remembered.
