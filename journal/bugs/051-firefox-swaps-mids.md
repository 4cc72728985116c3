# 51. Firefox gave two tracks each other's MIDs

**Found by** a model that tested the SDK.

**Showed as** a microphone and a camera that were live in every roster, and never arrived.

**Cause.** The SDK tells the room a MID by counting. Firefox gives a stopped section to the first new transceiver of its kind, and numbers sections in their order, so two in one offer could swap.

**Fix.** Each sender is added inside the queue of negotiations, with an offer of its own. Its MID is then checked, and a connection that got another is replaced.

Two leads of the same report went with it, by reading and with no test of their own. A connection whose negotiation had failed was kept if it connected afterwards. `replaceTrack` could wait for ever on one that had closed.

**Test.** "Firefox sends tracks that are published together after an unpublish" fails without it. The probe `sdk/publish-together` was wrong and is right.
`sdk/publish-alone` used bug 48 to get a new connection, and can no longer run. A reviewing model's copy, which loses UDP instead, is wrong at 024a566 and right at b017cd2.
No test had that case, so it added "Firefox sends a camera that is published again on a connection that was rebuilt", which fails without the fix too.

**Cost.** A rebuilt connection has one or two local negotiations for each track, where it had one for all.
Each publish still uses up a MID: Chromium rebuilt in 0.6 s after 150 of them, and in 3.7 s after 600. For Firefox see [345](345-firefox-after-many-publishes.md).

**A wrong guess.** The new test failed at times, and we suspected Firefox. It was Chromium, which often gathers no candidate on a machine whose only interface is loopback.
