# 4045: a change of gateway swapped, undid or lost changes

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** a hand that stayed up though she had lowered it, an unmute that was undone as if by a moderator, and an attribute that never arrived. Each had waited in a store outage when her call changed gateways.

**Cause.** A handover's updates were queued only after the fence, behind her new ones, and a token had none. A successor took "muted in the room, open in the call" for a moderator's mute.

**Fix.** Both descriptions of a call have her undecided updates, and the feed's position at that time. A successor strikes off those that her later events decide, and asks for the rest ahead of new ones, after its fence.
A track is as muted as the room has it, unless the description says that her last word is undecided. A later event of hers decides that, and a moderator's mute overrules it. A mute that changed nothing is no longer repeated at a resume.
An update that the app's server has overruled needs no rule, since the room refuses it.

A handover still repeats the updates in the field where the last release reads them. That release's descriptions do not say what is undecided, so its mutes are kept as before.

**Tests.** `changes_test.go`.

**Cost.** A second token for each update. A token holds 2 KiB of updates, since proxies limit a request's size, so a crash loses those that waited beyond that. The marked test is `TestACrashLosesNoUpdateThatIsTooLargeForAToken`.
