# 3162. A late answer meets a second handshake

**Found by** a run of the whole fleet, whose hosts lost up to 60% of their CPU, and some of whose clients ran seconds late.

**Shows as** 1,049 handshakes that timed out, and 259 that failed with "the peer does not hold its certificate's key", though every client was honest. One person met the two in turn for 100 s.

**Cause.** A worker gives a handshake 10 s from its first datagram. A repeat of the hello that comes later begins a second one, with new secrets. The client has answered the first, so her signature covers another transcript.
Her repeats then begin a third, which has no hello and times out. She is sent no alert, and makes a new connection at her own timeout.

| Evidence | Result |
| --- | --- |
| The fleet's logs | 222 of the 259 followed a timeout of the same person, 205 of them within 15 s and under the same owner. 21 followed another such failure. **16 were her first, and are not explained** |
| Pion's client against our handshake in virtual time, with 40% lost and delays of up to 1, 3 and 8 s, 300 times each | 298, 297 and 278 agreed their keys in the first handshake. The error came twice, both times at 8 s and in a second handshake |

So the error follows from the timeout, and we found no fault of the signatures. It takes a path or a client that cannot pass two flights in 10 s.

| Option | Verdict |
| --- | --- |
| A transport keeps its seed, so that the same hello draws the same flight | The same datagrams would then give the same keys twice, and to log keys again begins their indexes afresh. It needs a proof that this cannot happen |
| The 10 s count from the client's latest repeat, up to a larger bound | **Chosen.** We had thought that presence, the gateways' evictions and the Go client's 8 s must change with it. They only give up on a client, who then makes a new transport, so they stay |
| An alert for a wrong signature | The client would try again sooner, on the same slow path. It would also end handshakes that [a new try can cure](3160-five-faults-of-the-dtls-handshake.md) |

**Fix.** The 10 s count from the client's latest datagram. A handshake still ends after 128 of those.

**Cost.** A client that keeps sending can hold her few kilobytes of state for 21 minutes. She could always begin a new handshake every second.

**Left.** A client that is silent for 10 s has to make a new connection. The 16 failures above are still not explained, and the fleet was not run again.

**Test.** `TestAClientThatKeepsTryingMayAnswerLate` has lost its mark.
