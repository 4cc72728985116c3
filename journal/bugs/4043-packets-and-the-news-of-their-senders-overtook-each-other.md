# 4043: packets and the news of their senders overtook each other

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** a committed file that failed on a slow link because its sender had left, and as packets with no sender, which an app takes for its server's. A newcomer's came so after 2 s without a network.

**Cause.** Packets go by SCTP and news by the WebSocket, and two timers stood for their order. A departure waited for at most 10 s, and not at all if he had come back. A join counted as known once it was queued, though TCP was still backing off.

**Fix.** Both timers are gone. A sender's first packet, lossy or not, waits until the socket has answered a ping behind the news of her. Pings now carry a number, so that an earlier one's answer does not count.
A departure waits until SCTP has acknowledged his last packet, also through a handover. His tracks end at once. His next session waits too, since clients know only one for an identity.

**Tests.** `acquaintances_test.go` has one for each rule. `TestEveryPacketComesFromAKnownSessionThroughSeededChurn` mixes them with stalled sockets, deaf channels and changes of gateway.
It showed that our first version repeated a departure which the client had read, and so ended a later session of the same person.

**Cost.** A newcomer's first packet, and the first after a change of gateway, waits for a round trip and 50 ms. The 50 ms are for SDKs that answer a ping on another thread than the one that takes messages.
Somebody who comes back is not heard by a slow receiver until she has the rest of his file.
