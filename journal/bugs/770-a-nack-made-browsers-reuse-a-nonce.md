# 770. A NACK made browsers reuse a nonce

**Found by** a check of the uplink that was meant for fetched audio, by a model that had written none of the code.

**Showed as** two different packets under one SSRC and index, which breaks P4. Chromium sent 18 such pairs in 5 s at 10% loss, and Firefox 24. It took a WHIP offer without RTX, and no fault.
A page makes such an offer when it gives `setCodecPreferences` only its codec.

**Cause.** Without RTX a browser answers a NACK under the packet's old index, but gives it a new transport-wide sequence number. AES-GCM then authenticates two headers under one nonce.
That trap was known for audio, whose fetch leaves the extension out. Video had always had RTX until standard clients came, so its NACKs never asked.

**Fix.** The forwarder sends no NACK for the video of a transport that has transport-wide numbers and no RTX.

**Tests.** `sdk/js/test/nonces.measure.ts` captures the uplink of real browsers. Its WHIP cases failed before the fix.

**Fetched audio was sound.** Chromium, Firefox and Firefox 140 each went through eight kinds of crash, with a standby and without: just after a publish, a mute, a change of microphone,
a drain or another crash, and under loss. They sent 829 packets again, each byte for byte.
