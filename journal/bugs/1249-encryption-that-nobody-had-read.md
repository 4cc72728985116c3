# 1249. A client that encrypted during an upgrade was played as noise

**Found by** a model that tested upgrades.

**Showed as.** A new client with keys joined through servers of the last release. People without keys were given its ciphertext as sound, even after the upgrade had been finished.

**Cause.** Those servers ignore the field that says that a transport is encrypted, and the client took their silence for consent.

**Fix.** The answer to a join now repeats the encryption that the room has logged. Both clients leave at once if it does not, before they publish, and fail as if a new server had refused them.
The `published` event could not serve for this, since an old worker copies fields that it does not know.

**Cost.** Under old servers she is listed for a moment, and has by then replaced any other connection of hers.

**Tests.** `TestAClientLeavesARoomThatHasNotTakenItsEncryption`, and "a page leaves a room that has not taken its encryption".
