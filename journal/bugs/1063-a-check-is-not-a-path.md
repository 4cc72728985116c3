# 1063 to 1065. The Go client lost its media, and did not get it back

**Found by** a model that put both clients through changes of address, restarts of relays and store outages.

| Bug | Showed as | Cause |
| --- | --- | --- |
| 1063 | Behind a relay, a client that only watched got nothing more after `Rebind` or a new NAT binding | It took an answered check for a working path. A relay moves only for SRTP or SRTCP, and a watcher sends those only about what it has received |
| 1064 | After 1.5 s without UDP in a store outage, no media until the outage ended | It closed its transport and then asked for a relayed one, which takes a commit |
| 1065 | On TCP, no media after its relay restarted in an outage | Each address was dialled once |

**Fix.** One rule takes the place of a reaction to each event. The path is in doubt from a `Rebind`, from 300 ms without flowing media, or from 2.2 s without the worker's reports, and until authentic SRTP or SRTCP comes.
Meanwhile the client repeats its checks, a check dials again if its connection has ended, and an empty report follows each answer.
It asks for a relayed transport as before, but uses the old one until the new route comes, and stops asking if the old one returns. `OnMediaState` now tells of every transport that is given up.

A transport that shares no keys with the owner is still dropped at once, since it can carry nothing. Browsers send reports and dial again by themselves, and the SDK already kept its old connection.

**What failed.** Our first version began the wait of 2.2 s at any packet. That set a deadline for each packet, and made `TestATalkersPauseIsNotChargedToADrain` report its worker lost. It now begins at SRTCP, and is put off while media comes.

**Cost.** When flowing media stops for a good reason, a client sends up to three more checks and reports, until the worker's next report.

**Tests.** Those of `client/reconnect_test.go`.
