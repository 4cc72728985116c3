# 4133. A healthy bot was put out when its gateway and its worker stopped together

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** a new bot, with none of the first one's memory, after the machine of its gateway and its room's worker had hung. A bot that was being sent sound was saved by its RTCP.

**Cause.** A bot takes about 5 s to leave a frozen gateway, so an owner gives it 10 s in place of 3 s while its gateway is in doubt. But that was read from an open session, and a frozen gateway opens none at a successor.

**Fix.** A gateway is also in doubt if the bot has had no session under this owner.

**Cost.** A bot that dies together with both its gateway and its room's worker is replaced after 10 s, where it was 3 s. The owner cannot tell the two cases apart.

**Tests.** `TestABotOutlastsAGatewayThatFreezesWithItsWorker` failed before. In `TestAJobHasOneBotAtATime` a bot dies with the owner, and its gateway now tells the successor so, as a real one does. That test keeps its limits.
