# 98. Links outlive a retired certificate, nothing scrubs the log, and shared damage is imported

**Found by** a model that read the journal and the code.

**Links.** A certificate was checked at the handshake only, so a thief kept its links after `retire`. Each end now checks its peer's every second, and closes the link at the fourth failure in a row.
Every honest link is as old as the thief's, and a closed link is evidence that a worker has failed. So an end that gets a new certificate signs the link's exported secret with it, and the link goes on.
The two agree on that in the handshake. Store nodes' own HTTP connections are simply closed, and dialled again. An expired certificate closes nothing.

We rejected closing links one by one: under a store of one node, each would fail a worker.

`TestALinkEndsWhenItsPeersCertificateIsRetiredUnlessItHasANewOne` and the others in `link/trust_test.go` hold this. They fail without the check, the renewal, its signature, its agreement in the handshake, or the closing of HTTP connections.
On real processes, a worker and a store node that kept their old files were cut off,
while calls had no gap, resume or new leader. Before, the worker stayed. The cost is a timer for each link, and one reading of the credentials a second. An older build cannot prove a new certificate, so `retire` closes its links.

**Scrubbing** would find nothing. The log turns over in two minutes, so a running node's reads come from the page cache. Every start and every copy verifies all of it.
What the cache can hide is [bug 220](220-hole-after-a-failed-sync.md).

**Damage that most of the first version's disks share** has no fix. That version wrote no checksums, so equal copies are the only evidence. `TestUpgradeImportsNoDamageThatMostCopiesShare` is expected to fail.
