# 2249. A drain stopped the sound of a large room for 207 to 340 ms

**Found by** a model that drained rooms of hundreds, in two runs. In one, a page of a screen was on its way.

**Cause.** A client's epoch gate bars a frame that has packets of two epochs, so every viewer asks again for all that she had of that page. The worker answered each NACK whole, as it read it.
For 300 viewers and 200 packets that is 60,000 packets, or about a quarter of a second of one core, and sound that came meanwhile waited. Ordinary video is sent in limited turns, but repairs were not.

**Fix.** A viewer gets 16 of a screen's repairs at once, and then 16 with each tick. A page of 200 packets then comes again in 120 ms.

**Confirmed.** One room of 450, with a screen and a talker 40 ms away, was drained eight times on four cores. Its longest gap in sound was 188 ms with the limit taken out, and 51 ms with it. Each is one run.

**Test.** `TestTheRepairsOfAWholePageAreSpreadOverSomeTicks` saw all 200 go at once before.
