# 4844. ffmpeg stalled when its last flight was lost

**Found by** a model that tested clients. With 10% loss and a round trip of 260 ms, 3 of 78 WHIP sessions of ffmpeg stalled.

**Cause.** ffmpeg sends the handshake's last flight, and is then done. If that is lost, the worker repeats its own after a second, and ffmpeg [all but stops sending](1071-a-stream-was-lost-with-its-worker-and-relays.md) once it gets any DTLS. We had seen that in 8.0, and 9.0.2 does it too.
With only that flight dropped, no frame came in 5 s, from 3 s after the handshake on.

**Fix.** A passive client sends media only once she has checked the worker's `Finished`. So her first packet of media now ends the handshake in place of her own. The worker has verified her signed key share by then, and the keys cover the whole transcript, which is what False Start (RFC 7918) rests on.
The same trial then brought 250 frames of sound and 149 pictures.

**Cost.** That packet is not authenticated first. Somebody who can forge her address could end the repeats of a lost flight with it, and so fail the handshake, as a forged alert already can.

**Left.** A round trip of over a second still brings a repeat. We did not run the finder's 78 sessions again.

**Tests.** `stock.TestAnEncoderWhoseLastFlightIsLostStreams` and `handshake.TestAnEncodersMediaStandsInForItsLostLastFlight`.
