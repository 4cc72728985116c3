# 4048: phones did not resume when they were asked to

**Found by** a model that read the sources of LiveKit's SDKs for phones, and gave their habits to `livekit-client`. No phone was run.

**Showed as** 9 s without data and a rejoin that lost 90 packets at a worker's drain, and 19 s without data at a gateway's upgrade, for Android. An older Swift SDK ended its call for good.

**Cause.** The Android SDK only notes a request to resume, and acts once its socket has closed. Below protocol 13 a client takes that request for its end. LiveKit's server closes the socket, and sends such a client no request. lantern did neither.

**Fix.** It does both now. Android's WebSocket library stops reading at a Close frame and reports nothing, so its connection is closed with none, once it has answered a ping behind the request, or after a second.
The sockets of `livekit-client` and of the Go and Rust SDKs stay open, unlike at LiveKit's server. They act on the request, and until then their offers can still be answered.

**Test.** `TestEachSDKGetsTheSignToResumeThatItHeeds`. The imitations then stopped data for 0.9, 0.3 and 0.4 s, and lost nothing.

**Cost.** None.
