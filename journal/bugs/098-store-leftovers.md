# 98. Links outlive a retired certificate, nothing scrubs the log, and shared damage is imported

**Found by** a model that read the journal and the code.

**Links. This is open.** A certificate is checked at the handshake only, so after a leak the runbook has every process restarted. Closing links at `retire` was reasoned, and not built.
Every honest link is as old as the thief's, so all would close within a second, and a closed link is evidence that a worker has failed. Links would first have to be replaced one by one, between `use` and `retire`.
`TestALinkEndsWhenItsPeersCertificateIsRetired` is a known failure.

**Scrubbing** would find nothing. The log turns over in two minutes, so a running node's reads come from the page cache. Every start and every copy verifies all of it.
What the cache can hide is [bug 220](220-hole-after-a-failed-sync.md).

**Damage that most of the first version's disks share** has no fix. That version wrote no checksums, so equal copies are the only evidence. P1 lists it.
