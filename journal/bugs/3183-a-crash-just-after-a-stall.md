# 3183: a test wanted sound sent again by browsers that had not yet sent it

**Seen** in a run of CI with the queue's noise. "a crash costs no keyframe, and sound is sent again byte for byte" found that a browser had repeated no packet. The logs show that every core had stood still for 135 ms, until about 30 ms before the takeover.

**Cause.** A successor asks for the sound from 40 ms and two packets before the crash, by the indexes that the clock predicts. After a kill it is there within some tens of milliseconds. A browser that has just stood still is behind that prediction, so it has yet to send what is asked for, and then sends it to the successor for the first time. Nothing is repeated. The test assumed that every crash finds a browser keeping time.

**How we knew.** A rig stopped both browsers for 150 ms just before some kills. In 14 of 21 such crashes a browser repeated nothing. In all 7 without a stop, each repeated 5 to 9 packets.

**The first mend failed.** It played another crash if a stall had ended within 250 ms of the kill, which named exactly those 14 crashes. With the queue's noise, 5 of 14 runs still failed. In the one that we read, the last stall had ended 450 ms before the kill, and the next began 100 ms after it.

So a stall seems to count for longer. Chromium [drops the sound of a stall](2720-sound-ahead-after-a-stall.md), and its indexes and timestamps go on without a gap. A stream is logged again when its indexes stray from its timestamps, but we found nothing that does so at once when both stray from the clock. The successor would then ask for indexes that are too high. That is an inference from the code, and no test shows it.

**The test now** watches each uplink for a silence of over 60 ms. If a browser has had one since the last crash, and has repeated nothing, it plays another crash, within the six that it already allowed. That each browser repeats some packet is now judged only on a quiet machine. With no stall the test demands what it did before. The checks of keyframes, pictures and reused indexes hold on any machine.

**Open.** After a publisher's stall, a crash can lose sound that could have been fetched. That may also be the [gap of 420 ms](2720-sound-ahead-after-a-stall.md#the-late-tone) in a recording. The next step is a test in virtual time of a publisher whose sound slips before a crash. Then log the stream again when it has slipped, or begin the request at the logged index.
