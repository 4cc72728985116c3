# 347. The Go client panicked at a feed that came before its first `Attached`

**Found by** a model that tested an upgrade. The released client has it too.

**Showed as** a nil pointer, when a worker of 024a566 answered a repeated join with the end of a stay that the client had never been told of.

**Cause.** With no participant yet, any event passed for one that names participant 0.

**Fix.** Both clients ignore such a feed. The SDK did not fail, but applied its events to an empty roster.

**Test.** `TestAFeedAheadOfTheFirstAttachedIsIgnored` panicked before, and the SDK's "a feed ahead of the first attachment is ignored" failed.
