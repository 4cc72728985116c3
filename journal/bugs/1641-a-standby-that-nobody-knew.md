# 1641. With no gateway, a healthy standby was replaced

**Found by** a model that tested the store and placement.

**Showed as** a room without media after its owner's crash, though the standby that its clients knew was well. All gateways were down, and either the store had a new leader, or that standby had stood still for a second.

**Causes.** A leader is sure that no gateway runs only 1.5 s into its term, and improved standbys until then. And a standby that was failed for its silence was replaced at once, by one of which nobody could be told.

**Fix.** Standbys are improved, and rooms moved for balance, only while the leader hears a gateway. Without one, a silent standby has 10 s to come back.

**Tests.** `TestANewLeaderImprovesNoStandbyUntilItHearsAGateway` and `TestWithNoGatewayAStandbyOutlastsItsStall` failed before.

**Cost.** Gateways that have only lost the store can still tell clients of a new standby, and those clients now go without one for 10 s. That is why the wait has an end.
