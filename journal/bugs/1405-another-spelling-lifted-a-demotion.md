# 1405. Another spelling of the same grants lifted a demotion

**Found by** a model that tested moves between rooms.

**Showed as** a demoted and muted moderator who had both grants back after a reload. Her new token differed only in the order of `move_to`.

**Cause.** A newer token with other grants ends a change, and "other" compared the two messages field by field. `microphone: true` also differed from leaving it out.

**Fix.** Grants are compared by what they allow, with the list that already tells whether a moderator would gain by a change. `move_to` is no part of that.

**Test.** `TestATokenThatOnlySpellsItsGrantsOtherwiseLiftsNothing` fails without it.

**Cost.** An app that lifted a mute by adding `microphone: true` to a token must now change the grant.
