# 4131. A short loss left a browser `reconnecting`

**Found by** a model that tested pictures and sound with real browsers.

**Showed as** the state `reconnecting` and the quality `poor` for as long as media flowed, after a loss of 270 to 345 ms. The gateway had been told that the worker was lost.

**Cause.** The thread that sees the frames reports a stall after 150 ms, and a silence after 300 to 400. A stall can lead to the verdict that the worker is lost, but the thread reported the next frame only after a silence.

**Fix.** It reports the first frame after either. While no frames come, the verdict is made afresh from the statistics every 200 ms, so in each case it follows from what last came.

**Cost.** One more message to the page after each stall.

**Test.** "is connected again after each loss of about 300 ms" in `sdk/js/test/network.test.ts`.
