# 1084. One TURN allocation took a relay's memory

**Found by** a model that tested relays.

**Showed as** a relay that grew by over 500 MiB when a player asked for a million permissions. Each new join also brought 32 more allocations, and they could be refreshed for a day after a removal.

**Cause.** An allocation reaches no other host, so we granted every permission. pion keeps an entry and a timer for each, and for each channel. The quota went by a participant's number, which is new at each join.

**Fix.** An allocation gets 128 permissions and channels together. The user name now comes from the start of the ICE ufrag, which is a hash of the room and the identity.
A relay cannot ask who has been removed, but it knows whose flows are announced. So an allocation ends if it passes no ICE check in a minute, or once its flow has had no owner for five.

We did not refuse allocations of people without a flow, since a client gathers candidates before its transport has committed.

**Left.** Somebody who was removed can still make her 32 allocations again, until her credentials expire. They reach nothing, and each lasts a minute.

**Cost.** A TCP or TURN client whose room has had no owner for five minutes must connect again.

**Tests.** `TestAnAllocationGetsOnlySomePermissions`, `TestAnAllocationThatPassesNoCheckEnds` and `TestAConnectionWithNoOwnerEndsThoughItSendsOn` failed before. `TestANewJoinBringsNoNewTURNQuota` has the user name.

**A second look** found no fix for what is left. A relay that starts after the removal has heard nothing of her, just as of a newcomer who is gathering candidates, and both have valid credentials.
Telling it would take a list of all removals that outlasts their rooms, and so a link to the store.

**Short credentials** then narrowed it from a day to 15 minutes. A gateway repeats each client's `Route` with fresh ones every 5 minutes, and somebody who was removed gets none.

| Option | Verdict |
| --- | --- |
| Short credentials only for clients that say that they renew them | Somebody who means harm would not say so |
| A new message with only the credentials | Released browsers would ignore it, and fail to allocate after a change of network. They do take a repeated `Route`, which owners have always sent |
| Repeat the `Route` | Chosen. A gateway with TURN keeps one for each session, and sends 600,000 people 2,000 messages a second |

A TURN server that checks the expiry at each refresh would end calls after 15 minutes, so `--turn-lifetime` restores the day for those. A client that reaches no gateway for 10 minutes keeps its allocation, and can make no new one.
The marked test asked a relay to refuse credentials that were still valid, which no relay can know to do. It now has lapsed ones, and `TestRoutesCarryShortTURNCredentialsThatAreRenewed` holds their life to 15 minutes. That one failed with the old life, and with no renewal.
