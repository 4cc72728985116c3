# 704. A packet was handed over under an epoch that never was, and the audit had stopped striking drains

**Found by** `make audit SEED=3917741027`.

**Showed as** a broken `P3 gate`: one audio packet was handed to the application under an epoch in which it had not come. Nothing stale was delivered.

**Cause.** A packet carries only the low half of its epoch, and this crash claim had also raised the upper half. A nomination has the whole epoch, and comes first.
But this one came from a worker that was no longer the client's standby, so the client ignored it, and then guessed the upper half of its media.

**Fix.** The Go client remembers the epoch of any authentic nomination, also of one that it does not follow. The test is `TestMediaOfANewGenerationHasTheEpochOfItsNomination`.

**Left.** If both copies of the nomination are lost, or the client is behind a relay, such packets still show the old upper half until the new owner's first message. The epochs that an application sees never fall.

## Two faults of the audit itself

- **Most heavy drains were not being struck.** The audit waited one second for a drain's claim, and since standbys came, most planned moves wait a second first. It logged that, and went on: four times in each of the two runs that we counted.
  It now waits for 4 s, and the next run struck all of them.
- **It could leave a log unread.** With 30 outages in a row, all its reads of one room fell into outages, history was trimmed, and it reported a loss. Our first cure was to try that room until it was read, and made matters worse:
  on a starved machine one large log timed out for 88 s, no other was read meanwhile, and the audit reported thousands of losses. Each room now has a reader of its own, which tries again after half a second.
