# 4680: one full gateway refused joins that the others had room for

**Found by** runs of one cell on separate machines, in which joins were refused after a zone's loss, and some took 6 s. Their reports kept too little to say why.

**How it showed.** We played 2,000 people on six gateways with 600 connections each. One gateway was restarted, and then a zone's two were frozen, which filled three of the four that were left.
Those refused the newcomers of their largest rooms with `UNAVAILABLE` and a hint of 1 s, while the fourth stood two thirds empty.

**The cause.** A gateway that was short of open files, or of CPU, answered as if the whole service were. The client then waited for 1 to 1.5 s before each further gateway, though its `Join` had said with `probe` that it would try another.

**The fix.** Whatever a gateway would itself refuse as `UNAVAILABLE`, it passes on if the join is a probe. After four such answers, or half a second, the client asks for the reason and gets it.

| Three runs of each, in turns | Joins refused | Join p99, ms | The slowest |
| --- | --- | --- | --- |
| Before | 44, 43, 43 | 1,413, 1,442, 1,405 | 3,212, 3,148, 3,059 |
| After | 0, 0, 0 | 651, 641, 430 | 1,128, 1,046, 1,065 |

**Its tests** are `TestAGatewayThatIsOverloadedPassesAJoinOn` and `TestOneRoomsPeopleCannotFillAGateway`.

**What it costs.** If every gateway is overloaded, each newcomer makes up to four more dials before her first wait. We did not measure that.

**A wrong guess.** The refusals were first blamed on 15,000 people under a limit of 20,000 files. That leaves 4,000 free, and a room would need 16,000 of its own to be refused.
But the restarted gateway was empty, so the other three held about 18,000 each. Those runs are gone, so it is an inference that they had this bug. The store's [limit on joins](../rushes.md) can also hold one for 4 s.
