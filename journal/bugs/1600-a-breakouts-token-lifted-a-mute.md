# 1600. A token for a breakout lifted the class's mute

**Found by** a model that tested moves between rooms.

**Showed as** somebody who was muted in the class, reloaded in a breakout whose tokens have other grants, and came back with her microphone.

**Cause.** The class took the token in her pass for one of its own, and so for the app's newer word.

**Fix.** At an arrival, what the room itself took away holds again, unless the pass has a later change of that grant. The room's next token is compared with the one that it last saw.

**Test.** `TestABreakoutsTokenLiftsNoMuteOfTheClass` fails without it.

**Cost.** A few bytes for a mover whose grants were changed.

**What else was considered.** Keeping every denial in the room's record would let a breakout revive a mute that it had only copied, after the class had ended it. So the record says which changes came with a pass, as `TestABreakoutRevivesNoMuteThatTheClassHasEnded` checks.
