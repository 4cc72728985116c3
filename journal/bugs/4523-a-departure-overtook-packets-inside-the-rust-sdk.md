# 4523: a departure overtook the leaver's last packets inside the Rust SDK

**Found by** a model that tried to break the fix of bug 4043, on an overloaded machine.

**Showed as** `participantDisconnected` on `rtc-node`, and up to 260 ms later the leaver's last packets with no sender, in 4 of 13 rounds. Chromium and the Go SDK never showed it.

**Cause,** by the traces. A departure went as soon as SCTP had acknowledged his last packet. libwebrtc does that on its network thread, and hands the packet over later, while the SDK reads its socket on another task.

**Fix.** For the native SDKs, a departure also waits until 500 ms after that acknowledgement. This is a timer, since nothing acknowledges the hand-over, so an SDK that lags for longer can still show the bug. Any longer timer has the same fault, and `TestANativeSDKThatLagsForASecondGetsALeaversLastPacketFirst` is marked.

**Test.** `TestANativeSDKGetsTimeForALeaversLastPacket`.

**Cost.** Somebody who sends and leaves, or reloads, is seen to do so up to half a second later.

**A fix that is left to try.** The SDK answers an RPC from the same queue that hands packets over, as far as we know it. So a gateway could call an unknown method behind the leaver's last packet, and take the answer for the missing acknowledgement.
We have not built that. It would make a client that only receives open a connection for sending, and a client that never answers would still need a timer.
