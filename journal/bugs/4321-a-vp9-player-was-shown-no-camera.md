# 4321. A player of only VP9 was shown no camera

**Found by** a model that played rooms by WHEP with `codec=vp9`.

**Showed as** a session that never got a packet of a browser's VP9 camera.

**Cause.** To the room such a camera is a track of VP8 with a better codec, and a view asked only whether its player has the track's own.

**Fix.** A view also takes a track whose publisher is to send the player's codec at present. It leaves that track when somebody joins for whom it changes to VP8.

**Test.** `room.TestAViewTakesATrackWhileThatIsSentInItsCodec` failed before.

**Cost.** While a room has such a player and such a track, each review of its views looks at every member once.
