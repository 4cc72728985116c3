# 120. A microphone went live without its grant

**Found by** a model that tested the room's rules on real processes. The fix of [20](020-mute-undone.md) caused it.

**Showed as** 499 frames from somebody with `microphone: false`. She had timed out, joined again, and published 123 s later.

**Cause.** A source that she may not know to be muted is let in without its grant, since a mute follows. After two minutes the mute was no longer owed, but the source was still let in.

**Fix.** Every publish is followed by what its publisher's grants call for, whatever let it in.

**Test.** `TestALateMicrophoneWithoutItsGrantIsNeverLive` fails without it.

**Cost.** A look at her tracks for each publish.
