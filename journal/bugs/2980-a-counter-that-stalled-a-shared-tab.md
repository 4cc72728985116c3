# 2980: the test of lip sync stalled its own shared tab

The example's test of a recorded meeting failed now and then, which [2720](2720-sound-ahead-after-a-stall.md) had put down to load. We made it print each flash and each tone against the wall clock, and it failed at once on idle cores: 6 flashes of 52 were 491 to 509 ms from their tones.

Every tone was within 10 ms of its usual place. The late flashes came exactly every 10 s, on whole tens of the wall clock, and the file had no frame for 1.0 s before each. Under load the gap was 0.35 s, which the test's allowance for slow captures hid.
No frame was lost on the way, since all that followed could be decoded.

The shared page shows tenths of a second from 0 to 99, so for one second in ten it has one digit. Chromium follows the area of a tab that keeps changing, and it seems to pass over changes of another area until it has given that up.
The counter now always has two digits. The gaps have gone, and the test's limits are as they were.

The first failure in 2720 had 5 flashes of 48 at 511 to 521 ms, which is this pattern. The stall of sound that it went on to find is real, but was probably not what the test had shown.
