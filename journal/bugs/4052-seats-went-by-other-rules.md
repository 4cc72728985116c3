# 4052: a move gave seats by the alphabet, and by the wrong grants

**Found by** a model that checked a record of moves against the manual.

**Showed as** two wrong answers. Of four people who were moved by name to a room for two, the first two in the alphabet got in. And a hidden viewer, whom a full room had put on stage while she was away, was counted as `moved` and then turned back.

**Causes.** The names were sorted as text to drop repeats, and stayed in that order. A seat was reserved by the grants that she had in the room that she left, while her arrival adds what the other room has decided.

**Fix.** A move lists its people in the order in which they joined. The invitation works out her grants with the code of the join.

**Tests.** `TestThoseWhoJoinedFirstGetTheSeats` and `TestASeatIsJudgedByTheGrantsThatSheWillArriveWith` failed without the fix.

**Cost.** As for [4051](4051-a-class-did-not-fit-its-own-room.md).
