# 23. A meeting from before the upgrade forgot its removals and keys at its end

**Found by** a model that followed up the journal's leads.

**Showed as** a repeated `DELETE` that ended the next meeting, and a removed person who got into it.

**Cause.** A log of version 1 holds one meeting, so it was deleted as soon as its name was wanted.

**Fix.** A keyed call raises the log to the fleet's version. If the fleet is still old, an ended log whose keys or removals are live rises to 2 when its name is wanted, and the next meeting goes on in it.

**Test.** `TestAMeetingOfTheFirstVersionPassesItsKeysOn`. `leads/upgrade-removal-next` was wrong, and is right.

**Cost.** That next meeting needs an upgraded worker. A meeting that an old worker itself ends is deleted at once, as that version always did.
