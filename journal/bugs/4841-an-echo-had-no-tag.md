# 4841. Fetched sound went back in time, unmarked

**Found by** a model that tested media. After a crash, another track's fetched sound had a timestamp 20 to 40 ms behind its talker slot's last.

**Most of that is as designed.** A successor fetches from 40 ms before the crash, and cannot know which talker a slot had last. So it marks such sound as resumed, and the client drops whatever its slot or its track has played already.

**The bug.** A listener who takes no redundancy, as Firefox does not, is sent each frame again while her link loses packets. That echo had no tag. So the page's gate passed it on, though it had dropped the frame itself, and only the browser's jitter buffer kept it from being played.

**Fix.** An echo has the tag of its frame. **Cost:** 4 bytes for each echo.

**Test.** `TestSoundThatGoesBackAtACrashIsMarkedAsResumed` has five talkers come and go through six crashes. Before the fix the listener without redundancy failed in every seed that we read, and the other in none. It passes 150 seeds.

## An idle slot at a third crash

The same list had a suspicion, from reading, that an idle slot is past its receiver's reach at a room's third crash. It is, and the slot then takes a new SSRC, as designed. No media is lost.
`TestAnIdleSlotPlaysAfterAnyNumberOfCrashes` shows that for up to seven crashes, with our own client, a standard player and LiveKit's client. It passed with no change.
