# 172. A crash took up to 14 s to heal behind gateways that were short of CPU

**Found by** `brownout-and-kill.yaml`, the probe of [bug 82](082-redials-in-a-jam.md), in three runs of three on an idle machine: gap p99 3,613, 3,555 and 4,022 ms, and 14 s at worst.

**Causes,** in the order that we found them. Each gateway had about a twentieth of a core for 2,000 people, and an ordinary turn came after 7 to 10 s.

1. A client that moved to another gateway had no session until its `Resume` was read, and no route until its `Attached` was written. Both waited for ordinary turns.
2. Urgent turns got half of the CPU, and shared that with the links.
3. A third of the CPU went to accepting and closing dials that had been given up. That loop stood outside the order of service.
4. **The main one.** A route was urgent only while the gateway knew that it was behind. A watch that misses its clock by 300 ms judges nothing for 500 ms, which counted as keeping up.
   A starved watch does that often. The same mistake started the 3 s before newcomers are refused again each time.

**Fix.** Links have a line of their own, so a route can always be urgent, and the urgent line gets 15 of 16 other turns. A connection's first message, every `Attached` and a connection's last message are urgent.
Nothing is accepted while that line is late, for 2 s at a time: a model that read the fix saw that it first had no such bound. A pause can no longer end an overload.

**Wrong guesses.** We took the first cause for the whole, and its fix alone changed nothing that we could see. We then planned to keep the old connection until the new one had spoken, which released clients would not do.
Runs on a shared machine misled us too: the throttle is a share of what the gateway used before, so a noisier machine gives it more. Printing each slow person's times showed clusters at 5 and 10 s, the length of the ordinary line.

The simulator had a fault of its own. Its clients hung up on the Ping frame that [bug 18](018-slow-reader.md)'s fix sends to a client that has yet to tell its position. They now ignore it.

**Tests.** `TestRoutesAndLastWordsPassAJam` and `TestAPauseNeitherBeginsNorEndsAnOverload` failed without the fix. Four tests in `tick` hold the order of service.
The scenario's next three runs had a gap p99 of **14,877**, 1,100 and 1,491 ms. The first, with 7% of the CPU stolen, is [bug 173](173-stale-feed-in-a-jam.md).

**Cost.** While a takeover is served, changes and new connections get almost no CPU. Somebody with no connection still waits to be accepted, at ten a second for each gateway.
