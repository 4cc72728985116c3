# 2206: the simulator reported an `order_gap` for a feed that had none

**Found by** a model that tested feeds, in 7 of 40 restarts of a room's only worker.

**Cause.** A client may resume on a second connection while the first still feeds it, and then skips what the second repeats.
The checker had to know which connection brought a message, and took the one that had been read last. Another goroutine could read in between.
The permitted repeat then passed for a broken feed. The same guess left a person counted as away, which could have excused a real loss.

**Fix.** The client says which connection it has adopted (`Trace.Adopted`), in order with its other callbacks, and the simulator notes the position in each connection's `Resume`.
The checker requires that position to be one that the feed has reached, and the next `Feed` to begin just after it. Before, any beginning between the dial and the present passed, so the rule is now stricter.

**Tests.** Two new plots in `sim/check/violation_test.go` break the stricter rule. The race itself showed only on real processes.
