# 1403. A late pass started an ended breakout again

**Found by** a model that tested moves between rooms.

**Showed as** somebody who had been offline for 40 s, and came back alone in a temporary breakout that the app had ended.

**Cause.** Only the log knew of the end, and it went after 30 s. A pass can be shown for 20 minutes.

**Fix.** A log stays until 20 minutes after the last join by a pass.

**Test.** `TestALateTransferTokenDoesNotStartAnEndedBreakoutAgain` fails without it.

**Cost.** A short breakout's log stays in the store for that long.

**What that missed.** An unsaved room that nobody had entered by a move knew of no pass. The [inquiry of bug 1410](1410-turning-back-passes-the-cap.md) now tells it, and keeps its log in the same way.
`TestTheOnlyTransferTokenDoesNotStartAnEndedBreakoutAgain` fails without that. Keeping every ended meeting's log for 20 minutes would have been one line, but apps that move nobody would have paid for it.

**What that still missed.** No inquiry got through if the first room's shard alone was down for 15 to 30 s. [Invitations](../invitations.md) closed that, since a room with no log now refuses every pass. `TestATransferTokenStartsNoEndedBreakoutThatNoInquiryHasReached` failed before.
