# 3222. After an outage, a talker whose clock fell behind is taken for a replay (open)

**Found by** a whole run of the tests beside the noise process, which takes a fifth of every core. `sdk/js/test/unsignalled.test.ts` failed, for two causes.

**The test's outage is too short for that noise.** A slot changes its SSRC after about 3,450 packets, which is 69 s of sound. Under noise we counted 42 packets a second from each browser, in place of 50.
The last slots then changed after 79 to 80 s of the 80, and one sample had exactly the failure's counts.

**A longer outage showed the bug.** With 100 s every slot changed, but nobody had the browsers' sound for 20 s after the crash at its end. With 30 s, video was back after 2.1 s and that sound after about 7.7 s. Each is one run.

**Cause,** from reading `media/forward/replay.go`, and from those times. A browser that stands still makes no samples, so its audio timestamps fall behind, here by a sixth of the time. An owner corrects the log for that, but cannot in an outage.
The successor therefore takes her live packets for ones that were due before the takeover, until they have caught up. After 500 ms of that it asks her for new keys, which needs a gateway, and this test has none.
The 6,192 ms of [bug 3220](3220-a-test-counted-its-own-listening.md) may have been the same, since a compiler ran during that outage.

**Not fixed.** It takes a starved talker, a store outage, a crash and no gateway, all at once. A sender report already ends such a wait after a pause, and could end this one too. That changes the guard against replays, and needs its own tests.

We left the outage at 80 s. A longer one fails under noise as well, and gives a slightly starved machine more time to fall behind. So this test can still fail under `QUEUE_FLAGS=-noise`. No test is marked yet.
