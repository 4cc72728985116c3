# 1920. A leaver's packet passes for the app server's (open)

**Found by** a model that tested LiveKit's clients, in three runs of three.

**Shows as** a data packet with no participant, which is how `SendData` arrives. Its receiver's gateway was stopped, and its sender sent it and left while he joined again.

**Cause.** The new gateway hands him the packets that he has missed, with the present roster. livekit-client looks each sender up there. That comes from reading.

**Not tried.** The gateway could announce her before her packets, and her departure once they are acknowledged. Signalling and data take different paths, so that needs tests with each client.

**Test.** `TestAMissedPacketComesFromSomebodyWhomTheClientKnows` is expected to fail.
