# 1920. A leaver's packet passed for the app server's

**Found by** a model that tested LiveKit's clients, in three runs of three.

**Showed as** a data packet with no participant, which is how `SendData` arrives. Its receiver's gateway was stopped, and its sender sent it and left while he joined again.

**Cause.** livekit-client looks each sender up in its roster. The roster comes by the WebSocket and packets by the data channel, and nothing kept the two in step.
So the same could happen with no fault, when a leaver's last packet was lost and sent again, or when a newcomer wrote while the receiver had no socket.

**Fix.** The news of a departure waits until the leaver's packets are acknowledged, for 10 s at most. A packet waits for a socket on which to announce its sender.
A sender who left before the gateway had the call is announced 300 ms ahead of her packets.

**Tests.** `deliveries_test.go` in `livekit/rtc`.
