# 7. A nearly full disk won every comparison of logs

**Found by** a model that tested the store.

**Showed as** a shard that stayed down after a power cut, though two nodes had space.

**Cause.** The most complete log won, or the first name in a tie. Its node failed its check for space and won again, and nobody could copy from a node that was not running.

**Fix.** A waiting node says whether it can write: it has space, and its last attempt to lead did not fail on its disk. The best of those that can copies the most complete log from its waiting node, and leads.
Breaking ties would not have been enough, since the full disk may have the only copy of a change. A whole copy is stamped with the verdict's era, or after a crash it would hide that a majority was lost.

**Tests.** `TestTheMostCompleteLogOnAFullDiskGoesOn`, and the copy's steps in `rejoin.pml`. The probe `store/full-winner` was wrong, and is right. No test has a winner that fails by a write error.

**Cost.** One more copy in that case. Data of the first release cannot be lent, so a full disk that alone has the most of it still needs space.
