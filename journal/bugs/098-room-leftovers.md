# 98. Audio slots in an old room, and relay credentials after a removal

**Found by** a model that read the journal and the code. Ids after a new era are in [140](140-places-in-a-new-era.md).

**Audio slots.** A room of version 1 drops a transport's audio slots, and a subscription to one was told only that there is no such slot. It is now told that the meeting began before the upgrade.
`TestARoomOfTheFirstVersionSaysWhyItHasNoAudioSlots` fails without it. Refusing the join would keep everybody with a new client out of such a meeting.

**Relay credentials** outlive a removal, and lantern has no way to end them. A TURN server checks them by their HMAC and their time alone, and asks nobody. A shorter life would end long calls on servers that check at each refresh.
With the shipped settings they reach only workers' media ports, which anybody can reach, and where her keys are gone.
