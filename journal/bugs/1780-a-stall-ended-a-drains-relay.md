# 1780. One stall ended a drain's relay for good

**Found by** a model that ran the end-to-end tests while 30% of the CPU was stolen. `TestACallOutlastsItsSignallingAndADrain` failed with "the media stops after 35s".

**Showed as** no media, either way, for everybody who had yet to move to a drain's successor, until she reached a gateway. Stopping the servers for 450 ms repeated it at the first try.

**Cause.** A worker that has stood still for 300 ms drops what may have waited out the stall. For the relay's two directions that was a flag, and nothing ever cleared it.

**Fix.** Each client's relayed media starts again once it is known to be fresh. The old owner sends to her again when it has heard from her, as any worker does after a stall.
The successor sends the empty datagram that a path switch already uses, and takes her packets again when that has come back. The last release echoes it too, but its own stalls still end its relay.

**Wrong guess.** We first blamed the 400 ms after which an idle relay is closed.

**Test.** `TestADrainsRelayOutlastsAStall`, in virtual time, for each of the two workers.
The test that found it moved to virtual time too. It needs 34 s in which the store fails no worker, since its clients have neither a gateway nor a standby, and a busy host cannot promise that.

**Cost.** Four words for each transport.

**Left.** A model that reviewed the fix measured a gap of 3.2 s after a stall of 1.6 s, in three runs of three, against 1.7 s with no drain. The Go client backs off, and its first report only sets the marker off.
