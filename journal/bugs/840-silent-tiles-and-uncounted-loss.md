# A dark tile was not reported, and a dead downlink showed no loss

Both were found by an outside check of galleries and summaries, before any release had them.

**A tile that was attached to a free slot in a store outage stayed dark, and was not in `room.paused`.** The SDK reported only the tracks for which it had no slot. It now also reports one whose slot or subscription has been awaited for 2 s.
That goes by time and not by refusals, since a request that was under way when the outage began is never refused. The test is "a tile whose subscription is overdue" in `sdk/js/test/gallery.test.ts`.

**A viewer who lost her whole downlink for 1.2 s had a loss of 0.** Loss is known from the next feedback, and her client replaced its transport before it gave any. The last 2 s of that transport's counts were dropped too.
A replaced transport now sends its last totals, in which a last unconfirmed stretch counts as lost, and a summary has `reconnects`. `sdk/js/test/summary.test.ts` checks both.
