# 226. Three small wrong answers from a store node

**Found by** models that tested the store and the operator's tools.

| Showed as | Fix | Test |
| --- | --- | --- |
| A node that had fallen behind a trim was ready, and an heir, while it loaded the rooms again | Both loads are one function, which marks the node | `TestANodeThatLoadsTheRoomsAgainIsUnready` |
| `/readyz` of a node that could not copy for its full disk said only that it did not vote | It names the disk | `TestANodeThatCannotJoinForItsFullDiskSaysSo` |
| `recover` said "has a quorum" just after most nodes had died | It asks again after a second | `TestMajorityGoneForGood` |

**Cost.** That refusal takes a second.
