# 57. A crash gave the living 30 s, and the dead 5 minutes

**Found by** three models: one that recorded a cluster under faults, one that tested the SDK, and one that tested limits.

**Showed as** calls that ended when a gateway died a second before their worker, and as a closed tab that stayed in the roster for 5 minutes.

**Cause.** The long wait needed an entry that said "media, but no signalling". That came 2 s after the connection went, and counted any media of the last 8 s.

**Fix.** The flag now means that nothing shows the participant to have gone. It is set with the keys, and cleared by silence on a path that works: 8 s, which outlasts a listener's reports, or 1.5 s if steady media ended
together with the connection. Older workers read the flag as they did. In an older log the owner sets it by an entry, at its next tick.

A session with the successor is no evidence of anything, since a gateway also resumes a client that it has lost without knowing.

**Tests.** `TestSomebodyWhoLosesSignallingJustBeforeACrashKeepsTheirPlace` and `TestAClientThatDiesBeforeACrashKeepsNoPlace` fail without it. The probes `record/place-lost`, `sdk/crash-soon` and `stress/crashed-tab` were wrong and are right.

**Cost.** A client that dies in the last seconds before a crash, or before it has reached the successor, cannot be told from one that is cut off. It stays for 5 minutes, counted anew by each owner.
