# 861. A move counted somebody who then stayed

**Showed as.** A move answered that one person was moved, and she stayed in the old room with no error. An outside check met it once in 1,012 moves under faults.

**Cause.** Her join had committed, but its answer was lost. A pass was given only to a session that was attached, or to a resume. Her repeated join was told that its secret was spent, so she joined the old room afresh.

**Fix.** Any refusal of a join also brings the pass that waits for its secret. Both clients and the LiveKit adapter follow a pass that comes before they were ever attached.

**Test.** `TestARepeatedJoinHearsOfAMove`.
