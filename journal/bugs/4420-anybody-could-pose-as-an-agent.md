# 4420. Anybody on our own clients could pose as a LiveKit agent

**Found by** a model that read the code of LiveKit's calls, and looked for more of [bug 4014](4014-roles-came-from-identities.md).

**Showed as** a room taking a participant's own change of the attribute `livekit.client`. Gateways read her kind from there, so LiveKit's clients showed her as an agent and took her transcriptions. `livekit.name` replaced the name in her token.

**Cause.** Only LiveKit's routes refused keys that begin with `livekit.`.

**Fix.** A room refuses such a key from any participant for whom no gateway acts, moderators included. The app can still set them, in a token or by the admin API.

**Test.** `TestOnlyAGatewaySaysThatItsClientIsAnAgent` in `room` failed before. A model that tested keys also showed it on real processes, as bug 4520: the Go SDK took a made-up transcription of somebody else.

**Cost.** None.
