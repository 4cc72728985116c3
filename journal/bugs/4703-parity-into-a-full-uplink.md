# 4703. The Go client sent parity into a full uplink

**Found by** a model that traced [a simulated publisher's queue](4205-false-alarms-of-the-simulator.md), by reading.

**Cause.** Any loss gave a distant camera parity for 20 s. The Go client has no estimate of its uplink, so those bytes came on top of the program's. On a link that was nearly full they caused more loss, which kept the parity on. A queue also made a near client look distant.

**Fix.** A loss that comes while the round trip stands 45 ms over its quickest stops parity for a minute. A worker has the same threshold toward its viewers.

**Test.** `TestACameraSendsNoParityIntoAFullLink`, which failed before.

**Gain.** Unpaced cameras took 85% of a link of 400 kbit/s, 160 ms away with 1% lost. In three runs each, side by side, 87, 89 and 92% of the frames were usable before, and 92, 92 and 93% after. One run before had a gap of 8 s, and the longest after was 456 ms. That is little evidence, and both builds had gaps of over 300 ms. Paced cameras that leave room for parity showed no change.

**Cost.** The client checks its worker every 5 s, so it takes up to 10 s to see the queue, and again after each minute. A queue on the downlink, or a move to a worker that is 45 ms further away, also stops its parity.
