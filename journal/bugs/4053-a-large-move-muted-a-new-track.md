# 4053: after a move of over 1,024 people, a new track came up muted

**Found by** a model that read the limit on recent departures, and then moved 1,102 people.

**Showed as** a screen share that was muted in the new room. A moderator had stopped an earlier one, and its owner had heard of that.

**Cause.** A transfer token lists what was silenced, in case its holder has missed that. For a client with its whole feed the list is replaced by that of her departure, which was looked up only among the last 1,024.

**Fix.** It is looked up among all. A running meeting forgets no session that has anything silenced, so one that is forgotten has nothing.

**Test.** `TestTheFirstOfALargeMoveBringsNoMuteThatSheHasHeardOf` failed without the fix. It costs nothing.
