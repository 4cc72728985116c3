# Chromium collected a sender's transformer before it had connected it

**Seen** by an outside check that rebuilt the connections of 56 senders on three busy cores. About one sender in 300 never sent again, with no error, and the room showed it as live.
Its encoder ran, the gate's worker had had its `rtctransform` event and the valve was open, but the transformer's stream never gave a frame. Commit c2244db has the same code.

**Cause**, found by reading Chromium's `rtc_rtp_script_transform.cc`. A transform is set up in three tasks. The worker makes the transformer and fires its event. The page's thread then gets a weak handle to it. Through that handle it tells the worker to connect the streams to the encoder.
Our worker kept a sender's two streams, but not the transformer. If a garbage collection came between the first task and the third, the third was dropped in silence. A rebuild keeps the page's thread busy, which probably is why it showed there.

**Fix.** The worker keeps each sender's transformer until its valve is closed. Receivers never had the race, since a slot keeps its transformer to ask for keyframes.

| 56 senders in one page, on three cores; one run each | Before | After |
| --- | --- | --- |
| Dead senders at the first publish, with a collection forced after the event | 56 of 56 | 0 of 56 |
| The same in three rebuilds | 168 of 168 | 0 of 168 |
| Dead senders in rebuilds, with nothing forced | 1 of 728 | 0 of 784 |

The last row is too small to prove anything by itself. The senders that died of a forced collection were in the same state as those that died by chance.

**What else was considered.** Renewing a sender that encodes with nothing reaching its valve would need a timer and a negotiation, and would still lose a second of media. It was not built.
The first fix, bb85c119†, let go of a transformer when its stream ended. A `FinalizationRegistry` showed that none was freed after a connection closed, so the valve now tells the worker. After that, all 24 of one worker's old senders were freed.

**Test.** "Chromium sends although the gate's worker collects garbage while a sender is set up", in `sdk/js/test/publishing.test.ts`, holds the page's thread while the worker collects. Before the fix, neither the microphone nor the camera sent a byte.
