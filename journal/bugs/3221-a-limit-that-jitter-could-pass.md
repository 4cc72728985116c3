# 3221. Jitter could take a browser test past its limit

**Found by** a model that logged every measured value of the browser tests beside its limit. "Gets past a balancer that picks a frozen gateway twice" took 2,908 ms of 3,000. We did not see it fail.

**Cause.** The limit is from when a request waited 0.6 s behind a frozen gateway. The [cure for jams](../jams.md) made that 1.5 s, and doubled the second dial's wait. Sixteen runs on idle cores then took 2,730 to 2,940 ms.
Each wait for a dial has random jitter, and grows with the last dial. So each millisecond of the first dial adds up to 8.5. That dial takes 10 to 40 ms on loopback, and from 42 ms a correct SDK could fail.

| Option | Verdict |
| --- | --- |
| Shorten the waits | No. They are the cure for jams, and the protocol states them |
| Have the page dial once more first, so that its last dial is quick | No. One slow dial would still count eight times |
| **Hold the SDK to the protocol's own waits, for the dial that was measured** | Chosen. The limit is their sum with all jitter, plus 200 ms for the last dial and the answer |

In 30 runs that limit was 2,903 to 3,183 ms, so it is usually a little looser than the old one. Between 151 and 371 ms of it were left.
