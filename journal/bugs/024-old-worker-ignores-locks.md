# 24. `message: false` and locked attributes were ignored in the upgrade

**Found by** a model that followed up the journal's leads.

**Showed as** a silent guest whose messages were delivered, and a viewer who made herself `role=host`, even once every process was upgraded.

**Cause.** The first version knows neither rule, and logs nothing of a token's attributes, so its successor could not tell them from the holder's own.

**Fix.** A gateway keeps from an old worker the joins whose grants it would ignore, and the API's attributes. On an upgraded worker each raises a room of version 1.
A token's attributes are another matter: most apps have some, and to refuse those joins would shut them out for the length of the upgrade. So the gateway refuses changes to those keys itself,
and lists them in the grants, which the old worker keeps without understanding them. Its successor locks them from there.

**Test.** `TestAWorkerOfTheFirstVersionIsAskedNothingThatItCannotEnforce`, `TestKeysThatOnlyTheGrantsRecordAreLocked`. `leads/upgrade-message` was wrong, and is right.
`leads/upgrade-attribute` needs a 200 from an old worker, and can no longer run. `TestUpgradeFromTheFirstReleaseRefusesWhatItCannotKeep` takes its place.
A model that had written neither found that test as strict. Its copy of the probe, which takes a 503 that changes nothing and then wants every key locked, is wrong at 024a566 and right at b017cd2.

**Cost.** 503 for the API's attributes, and a wait for those joins, until the room's worker is upgraded.

**A second try.** The first fix knew the keys only from a join, so a resume shed the lock while the owner was old. The ticket could carry them, but a client may leave its ticket out.
To refuse every resumed session's attributes would hit everybody who was in a call when the gateways restarted. So at such a session's first change of its own attributes the gateway reads the room's state
from the store, one read at a time for a room, and holds the session's requests meanwhile. If the store gives no answer, that change is refused.
`TestATokensAttributeIsLockedAfterAResumeOnAWorkerOfTheFirstVersion` failed until then.

Somebody who joined through an old gateway and worker has no locked keys for that stay. That version promised none, and logged nothing to tell them by.
