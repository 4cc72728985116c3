# 2602: a rejoin by a pass shed a mute that the client may have missed

**Found by** reading, while [passes were rebuilt](../copy-and-never-merge.md).

**How it showed.** Somebody had been moved, a moderator muted her track, and she had to join again while the room still listed her. Her microphone came up open. After a rejoin by a token it came up muted.

**The cause.** Every join by a pass put a record into its entry, in place of the room's own. For a rejoin that was made before her last session had ended, and so lacked its muted sources.

**The fix.** A pass is copied once, so a rejoin brings no record. `TestARejoinByATransferTokenShedsNoMuteThatHerClientMayHaveMissed` fails on the old rules.
