# 504. A quorum lost while a node was being replaced did not return. Open for a new name

**Found by** a model that recorded clients' requests under faults.

**Showed as** a shard that stayed down with no fault in force. s2 was being replaced at a new address, and s3 was cut off for 1.5 s while s1 restarted.
s1 and s2 then said `s3 is running`, which the runbook did not list, and its steps had the operator wait for s1 before restarting s3. A new name did the same, with `no answer from s4`. Nothing was lost.

**Cause.** s1 could leave no receipt, so all logs had to be compared. s3 still ran with the old `--peers`, and dialled s2's old address. A node stops only if a comparison can follow, so it ran on.

**Done.** The runbook says to stop waiting, start the new node, and restart those with the old list. Its table leads there from what any of the nodes says.
On real processes all were ready 0.2 to 0.4 s after s3's restart, with the same meeting: one run each for a new address and a new name, with s1 stopped and with it killed.

**Tried.** Giving the running node the new address, as a move after a receipt does. In a test it then stopped, as we had hoped, but it forgets the address with its run.
It had the most complete log, so the others waited for it to lead, while it waited with `no answer`. That is as stuck as before, and it has dropped its peers' receipts too.

**Rejected, by reading.** Letting a waiting node keep an address that it has heard. A peer's word would then decide whose disk stands for a name in a comparison, and that may be a replaced machine's, or another shard's.
The winner would also write its own flag's addresses into the new cluster. And it does nothing for a new name, since nodes whose lists differ must not compare.

**Fixed for a new address.** The trial had failed because the uninformed node had to lead. It no longer does. Nodes state the addresses that they dial. One that has no leader looks for a silent peer where a waiting node dials it, and uses
the answer only to decide that it may stop. The comparison is then led by a node that has the new address, which borrows the best log as it would from a full disk. No peer's word decides whose disk counts, since the leader goes by its own flags.
If another machine answers at the old address, the uninformed node sees a comparison of its own, and the choice of leader is as before. `rejoin.pml` already lets any node stop, and any waiting node borrow.

**Still open for a new name.** The same borrowing would work, but we did not build it. The nodes with the new list would go on without asking the old name's disk, which may be the only one with a write, on the word of a flag that not all have.

**Tests.** `TestAQuorumLostInAReplacementReturnsByItself` was an expected failure, and passes. `TestAQuorumLostInARenamingReturnsByItself` is expected to fail, and `TestAQuorumLostInAReplacementReturnsOnceAllHaveTheNewPeers` has the way out.

**Cost.** After a renaming, the shard refuses changes until the operator acts.
