# 1014. Nodes deleted logs that nothing replaced

**Found by** a model that followed up the journal's open notes.

**How it showed.** A node on a full disk deleted its copy, and still had no space for a new one. Nodes whose stamps were missing deleted their whole logs at their next start.

**Cause.** `makeSpace` did not weigh what it would free against what it needed. And a start deletes every folder that the stamp does not name, which without a stamp was all of them.

**Fix.** A node deletes its copy only if the peer's verified log then fits. A log without a stamp is damage, so it stays until a new copy has been committed, and `lantern init` refuses to found a store over it.

**Tests.** `member.TestAFullNodeKeepsItsCopyUnlessANewOneWouldFit` and `TestALogWithoutAStampIsKept` failed without the fix.
`TestFullDiskKeepsItsCopyWhileTheOthersAreDamaged` now leaves enough space for a new copy. Otherwise the node would keep its own without asking its peers, and the test would prove nothing.

**Cost.** An empty node that crashes during its first copy reports damage once, and copies again. A crash in the few milliseconds in which a store's first log has no stamp takes emptying that disk before `lantern init` is repeated.
The nodes cannot tell either case from a lost stamp.
