# 1024. A repeat at another gateway reached the next meeting

**Found by** a model that tested the doors of rooms.

**Showed as.** An end or an unlock got 504. Repeated at another gateway after its meeting was over, it ended the next meeting, or unlocked the saved room.

**Cause.** In an outage nothing can be committed, so only the first gateway knew of the first try.

**Fix.** The 504 has a `Lantern-First-Tried` header, which repeats send back. `lantern rooms` gives every change a key, and prints the `--repeat` flag that carries both.
A gateway could instead go on trying after its 504, but that fails just when a caller most needs another gateway, which is when the first has died.

**Test.** `TestARepeatTellsAnotherGatewayWhenItWasFirstTried`, and `TestAnUndecidedChangeSaysHowToRepeatIt` for the command.

**Cost.** An app has one more header to pass on, and one that omits it is as exposed as before. In an outage `lantern rooms` now calls a change undecided where it was refused, and a room that it has changed keeps its log for 10 minutes.
