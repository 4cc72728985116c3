# 243. The shipped TURN quota ran out in a run of handoffs

**Found by** a model that read the deployment files.

**Showed as** a relayed Chromium that never reached its new worker, so that a drain did not end. It had six relays, as two URLs take on three networks.

**Cause.** A browser opens a relay for each URL and network at every ICE restart. Chromium frees the old ones after about 70 s, and `user-quota` was 32.
The [idle candidate](../browser.md) also keeps two early generations for good: after nine drains 10 relays fell to 3, and without it 4 fell to 1. That does not grow.

**Fix.** The quota is 256. The most that the SDK makes is a restart every 3 s, in a store outage with its worker out of reach, which comes to about 160 with six relays.

**Test.** "the shipped quota holds the relays that a run of handoffs leaves behind" reads the shipped file, and failed before.

**Cost.** One participant can take 256 of the relay's 10,000 ports.
