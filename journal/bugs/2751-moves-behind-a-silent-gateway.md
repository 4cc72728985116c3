# 2751. Planned moves behind a silent gateway

**Found by** a rehearsal of the fleet's run, with two small cells on 20 network namespaces. A zone fell silent a second into an upgrade.

**Showed as** 37 drained people who reached their new owner after up to 5.5 s, and a gap p99 of 2.8 s on the lost workers. All had nothing to play.

**Causes.**

- The drain went on, and named new standbys that nobody behind the silent gateways heard of. A second later it handed the rooms over. Those people still heard the old owner, so they were in no hurry to leave their gateway.
- The Go client went on counting on its standby after that had become its owner. So it gave a silent gateway 3.6 s, where somebody with no standby gives 1.5. The SDK asks whether it has one.

**Fix.** A planned move to a standby that was named since a gateway fell silent waits until that gateway is heard again, or for 10 s. A deadline shortens that, and a sick worker's rooms do not wait. The Go client's standby counts only while it is one.

**Cost.** A drain can take 10 s longer when a gateway freezes.

The same rehearsal then still failed, by less: one drained person took 4.0 s, which is not traced, and the people behind the silent gateways had a p99 of 2.2 s. A sixth of a cell had just moved there, and so [had no standby yet](2750-a-zone-lost-during-a-drain.md).

**Tests.** `TestAStandbyThatHasTakenOverNoLongerExcusesASilentGateway` failed before. `TestADrainToANewStandbyWaitsWhileAGatewayIsSilent` has the first rule.
