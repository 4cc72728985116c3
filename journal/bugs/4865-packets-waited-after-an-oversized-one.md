# 4865. Reliable packets waited for 2 s after an oversized one

**Found by** a model that ran an app of LiveKit's, which listed it under bug 4193.

**Showed as** a wait of up to 1.9 s for a sender's next packets, after her SDK had refused one as too large.

**Cause.** The SDK spends a number on that packet. A gateway gives such a gap up once her socket answers a ping, but sent that ping only at her next message, which is mostly her own ping every 2 s.

**Fix.** The ping goes as soon as the gap shows, or when the wait after a resume ends. The count of ticks and the hook on her messages are gone.

**Test.** `rtc.TestAGapIsGivenUpAsSoonAsTheClientShowsThatItIsNotResuming` failed before.

**Changed tests.** The seeded client and one test of a crash held a packet back while their socket went on answering pings, and passed only because the gateway asked late. `livekit-client` holds packets back only during an attempt to resume, which first closes its socket.
They now stop answering then, and the seeded client resumes before its last repeats.

**Cost.** None.

**Left.** For 10 s after a resume a gateway cannot tell such a number from a packet that she is about to repeat, and waits.
