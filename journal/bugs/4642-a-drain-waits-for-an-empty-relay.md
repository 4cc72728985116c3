# 4642: a drain waited for a relay that carried nothing

**Found by** a model that traced why drains of rooms of 1,500 pass 200 ms ([1133](1133-drains-that-lose-frames.md)). On separate machines the first packet came up to 100 ms after ICE was done.

**Cause.** When a client answers its successor, that sends a marker through the old owner, and holds all that it has for the client until the marker is back, so that nothing in the relay is lost or overtaken.
It did so for people to whom it had relayed nothing. Their first report then waited for a tick, two links, two owners and the old owner's loop.
That report also reset each person's timer, so from then on all 1,500 reports left in the same tick of every second. That alone nearly fills a queue of 2,000 packets.

**Fix.** Only somebody who has been sent media or DTLS through the relay waits for the marker. An idle person's report goes with the answer's turn, and leaves her timer alone.

**Test.** `plane.TestADrainMovesPeopleWithoutMediaWithoutItsRelay`.
