# 2390. Light rooms were blamed for a backlog

**Found by** `TestVideoIsBackWithinASecondOfThereBeingRoom`, once one more packet for each slot had changed its timing.

**Showed as** 36 equal rooms on an overloaded worker, of which about 16 had all of their video and the rest had none, for as long as the overload lasted.

**Cause.** In one window the loops were under 90% busy, while most rooms were still behind. Each of those was taken to be too much for one core, though it needed a twentieth of one. Such culprits get their video back after everybody else.

**Fix.** A partition is blamed for its backlog only if it takes a tenth of a core. A lighter one still sheds, as one of everybody.

**Test.** That one, unchanged.
