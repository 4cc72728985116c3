# 1684. What the fixes of bugs 1680 and 1682 left

**Found by** a model that tried to break those fixes.

| Showed as | Cause | State |
| --- | --- | --- |
| Somebody shed a demotion by moving on, and coming in through a lobby | A try at [1682](1682-a-pass-dropped-a-mute.md) | That try was undone |
| A hand that she had raised before a move was down after a rejoin | Only an arrival let her own attribute outlast a deletion from before the move | Fixed at no cost: a rejoin does so too. `TestAnOldDeletionErasesNoAttributeOfHerOwnAtARejoin` fails without that |
| Three people in a room for two, after the app had admitted a guest to a mover's seat and she turned back | The seat has been given twice. Refusing the admission was [1680](1680-a-held-seat-refused-an-admission.md), and refusing her would end her call | Fixed by [invitations](../invitations.md) |
| A lifted mute and a deleted attribute returned in the next lesson | As in [1606](1606-a-breakouts-stale-copy.md) | See there |
