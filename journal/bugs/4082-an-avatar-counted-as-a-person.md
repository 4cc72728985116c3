# 4082: an avatar took a seat and kept its meeting going

**Found by** a model that joined as LiveKit's avatar plugins do, beside a dispatched bot.

**Showed as** a refusal in a room for one person, and a meeting that went on after its last person had left. `numParticipants` also counted avatars and bots, which LiveKit's server leaves out.

**Cause.** The room knew a bot only by its job. A token's kind played no part.

**Fix.** The gateway marks the join of a token of the kind `agent` or `egress`, and the room keeps that with her credentials. Seats, counts, the subjects of jobs and the meeting's end now ask whether a member is a program of either sort. Only a job still passes a lock.

**Left out.** LiveKit's server also goes by the grants `agent` and `recorder`. Here the first is a right of an agent's server, which a renewed token drops, so it marks nobody. An avatar that is moved is judged for a seat as a person is.

**Tests.** `TestAnAvatarIsNoPerson` and `TestARoomsCountsLeaveProgramsOut` failed without the fix.

**Cost.** The mark belongs to version 7, so an avatar that joined before `lantern upgrade finish` still counts.
