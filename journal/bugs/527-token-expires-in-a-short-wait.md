# 527. A token that expired in a short wait was not renewed

**Found by** a model that tested what applications build on.

**Showed as** `unauthenticated` from `Join`, with no call of `RefreshToken`, when the token had 2 s left and the gateway was back after 2.2 s.

**Cause.** The gateway gives one code for a bad token and an expired one. Both clients take it for expiry only after a repeated join, or 5 s, so that a bad token fails at once.

**Open.** No fix was tried. The error is true, and a second `Join` works. `TestAJoinThatOutlastsItsTokenInAShortWaitAsksForAnother` is expected to fail.

**A near case that we left.** A model that followed the operator's manual saw a waiting guest thrown out when her gateway restarted after `rotate retire --only tokens`. Her token had expired, and its key was gone.
A retired key must vouch for nobody, since it may have leaked, so we only added the case to the runbook.
