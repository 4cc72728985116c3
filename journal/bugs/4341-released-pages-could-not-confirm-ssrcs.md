# 4341. A released page could not confirm SSRCs to a new worker

**Found by** a model that read the changes since 614bbe3f, and shown by another with that release's SDK in Chromium. It was never released.

**Showed as** sound that stopped a minute into an outage of the store and the gateways.

**Cause.** The fix of [bug 2817](2817-dark-after-an-outage.md) made the confirmation in a ufrag ten digits long, in place of four, under the same flag. Each side then cut the other's password wrongly.

**Fix.** The six digits of the sequence have a flag of their own. A page sends them only if its route has `takes_sequence`, which an owner sets from version 7 on, since the same ufrag goes to the standby.

The other changes that came with 2817 were read for the same mistake:

- The Go client's sequence is a STUN attribute of its own, which an old worker passes over and a new one does not need.
- Routes now also go to relayed transports. A page of 614bbe3f that cannot see its frames asks for routes and counts on getting none, so it would have played them as sound. Such a page is relayed and resumes no media, and is posted none.

**Tests.** `ice.TestTheSuffixIsAsTheProtocolSays` and the SDK's `ice.test.ts` have the text that 614bbe3f writes. `owner.TestAPageThatCannotSeeItsFramesIsPostedNoRoute` has the other case.

**Cost.** A client that names no sequence, and has no gateway at a crash after an outage, gets media that goes on from the logged transport-wide sequence, which may seem to step back. On 614bbe3f she got none.
