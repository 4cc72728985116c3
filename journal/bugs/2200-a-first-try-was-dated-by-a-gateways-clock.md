# 2200: a repeat could end the next meeting, or lift a later lock

**Found by** a model that tested the admin API with one gateway's clock 0.8 s out. A fast clock made repeats end a later meeting or lift a later lock. A slow one gave a false 404 or 409, and the room stayed unlocked.

**The cause.** `Lantern-First-Tried` was one gateway's wall time, and the gateway that took the repeat subtracted it from its own.

| Option | Verdict |
| --- | --- |
| Allow for some skew | Any margin trades wrong effects for false refusals, and the manual asks only for clocks that are roughly right |
| Give out a reading of every shard's clock that may have the room | Not needed: the repeat's gateway only needs the call's *age*, and any one clock that both gateways follow gives that |
| Give out the position of the room's shard, and a reading of its clock | Chosen. Gateways keep that clock through an outage, and the rest of the path is unchanged |

**What is left.** Gateways of version 5 refuse the new form, so it waits for `upgrade finish`. A gateway that lacks the clock which a repeat names answers 504, and gives the same date back.

**2510: a gateway that starts in the outage.** We first let it give its wall time, in the belief that it is not ready and gets no calls. A model that tested the fix showed that it is ready after 5 s, since it must serve resumes, and lifted a later lock through it.
It now dates the try 335 days back, which gateways of both versions read, and which reaches into no later meeting. The room may then say that the call's meeting is over though it runs, so that 404 becomes a 409, which invites a new call.
The gateway that took the try still remembers its true time. `TestATryThatNoClockCouldDateReachesNoLaterMeeting` failed without this.

**Tests.** `TestARepeatTellsAnotherGatewayWhenItWasFirstTried/whose_clock_is_slow` failed by 800 ms without the fix. The finder's two probes on real processes, with a fast and a slow gateway, were right afterwards.
