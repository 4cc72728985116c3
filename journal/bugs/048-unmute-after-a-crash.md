# 48. Unmuting after a crash cost the peer connection

**Found by** a model that tested the SDK.

**Showed as** a second of lost speech, a new handshake and restarted tiles, for every browser that was muted when its worker died.

**Cause.** A sender with no track stops its RTP clock, in Chromium and in Firefox. The successor dated the first new packets to the mute, refused them as replays, and asked for new keys.

**Fix.** When muted audio has sent nothing for 100 ms, the next checkpoint logs its last index and marks it `paused`. An unmute takes the mark out of the state, in the log's order.
So a mark proves that no higher index was forwarded, and a successor needs no timestamp. Released SDKs gain too. Older workers ignore the mark, and older logs replay as before.

**Not chosen.** Moving the fence back to the mute would let in all that a client sent while muted. Transport-wide numbers wrap, and somebody with no camera sends none.
Sending silence costs 50 packets a second for most people in a meeting.

**Test.** `TestABrowserThatWasMutedThroughACrashIsHeardAtOnce` fails without it. `TestAWordBetweenTwoMutesIsNotPlayedAgain` fails if an unmute leaves the mark, or if the index
after a drain is the log's and not the window's. The probe `sdk/unmute-after-crash` was wrong and is right, in both browsers.

A model that tested the clients then tried to break it, and did: an unmute too short for a packet took the mark away, and a successor that had had no packet never put it back.
It now does (`TestAnUnmuteTooShortForAPacketDoesNotSpoilTheNextCrash`, which failed before).

**Cost.** None in writes: the silence was logged before too, a second later.

## A mute or an unmute just before the crash

That is in no checkpoint yet, and still cost a new transport. Hurrying the checkpoint would only narrow the window, and a mute during the takeover can be in no log at all.
So the SDK no longer stops the clock: a muted sender keeps its track, which is disabled, and an encoded transform drops its frames. Timestamps follow real time, as the Go client's do, and nothing is sent.
The worker and its replay windows are unchanged.

"somebody who unmutes just before a kill is heard at once", in `handoff.test.ts`, failed before with a second handshake. The cost is that a muted browser goes on encoding silence, and each audio frame passes the SDK's worker thread.

**Left.** Released SDKs have only the mark, and keep that window of 0.6 s. `TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash` is expected to fail.
What a client sends under its mute in the 0.6 s before a crash, or in a store outage, was never forwarded, and somebody who forges its address could have it played once after the unmute.
