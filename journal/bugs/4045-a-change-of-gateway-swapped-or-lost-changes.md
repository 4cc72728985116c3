# 4045: a change of gateway swapped, undid or lost changes

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** a hand that stayed up though she had lowered it, an unmute that was undone as if by a moderator, and an attribute that never arrived. Each had waited in a store outage when her call changed gateways.

**Cause.** A handover's updates were queued only after the fence, behind her new ones, and a token had none. A successor took "muted in the room, open in the call" for a moderator's mute.

**Fix.** Both descriptions of a call have her undecided updates, and the feed's position at that time. A successor strikes off those that her later events decide, and asks for the rest ahead of new ones, after its fence.
A track is as muted as the room has it, unless the description says that her last word is undecided. A later event of hers decides that, and a moderator's mute overrules it. A mute that changed nothing is no longer repeated at a resume.
An update that the app's server has overruled needs no rule, since the room refuses it.

A handover still repeats the updates in the field where the last release reads them. That release's descriptions do not say what is undecided, so its mutes are kept as before.

**Tests.** `changes_test.go`.

**Cost.** A second token for each update.

## Beyond 2 KiB

A token at first held only 2 KiB of updates, since proxies limit a request's size, and a crash lost the rest.

Beyond 2 KiB the updates are now folded: each keeps only the values that no later one replaces. A room takes 4 KiB of attributes, so that is bounded however many wait. An update that would take the folded list past 16 KiB is refused at once.
An event may then be that of an update which was folded away, so its values do not say which one it decides: a hand that goes up, down and up matches twice. A successor therefore counts her events, and asks for all last values again unless every update has committed.

We also weighed keeping the updates in the room's owner. That needs a new message and its repeats, and loses them when a whole machine fails.

In Chromium, three updates of 3.5 KB waited in a store outage while her gateway was killed. Before, the others saw none of them. Now they see the last. That was one run of each.

**Tests.** `TestACrashLosesNoUpdateThatIsTooLargeForAToken` was marked. `TestAfterCrashesHerLastValuesHoldHoweverManyFoldedUpdatesHadCommitted` and `TestAnUpdateThatNoTokenCouldHoldIsRefusedAtOnce` have the rest.

**Cost.** A token can grow by about 7 KB while such changes wait, and by 30 KB at the limit, within the 64 KiB that the manual asks of a balancer. After a crash, the values that were folded away never show, even if the room then refuses the later one.
