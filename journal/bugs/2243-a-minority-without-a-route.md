# 2243. A minority that lost its route to its worker stayed dark

**Found by** a model that played the outages which an operator should expect.

**How it showed.** Two people of six lost their route to one zone. They reached the gateways and the other workers, and had no media until the route returned, unless a relay was deployed.

**Cause.** A room moves only when most of its people have lost it, and nothing else led to the owner.

**Fix.** The standby, to which each client already keeps a checked pair, offers a [detour](../../docs/protocol.md#detours). It acts as a NAT with a socket for each client, so the owner needs no change and no keys leave it.
The client goes on saying that its worker is lost. Otherwise detours would hide a worker that no newcomer can reach.

**Measured.** In one run between network namespaces, six people were back after 1.17 s at most.

**Later,** [browsers and joiners](../detours.md) took detours too. Somebody who cannot reach the standby either still needs a relay.

**Tests.** `client.TestAClientThatLosesItsRouteGoesByTheStandbyUntilItIsBack`, `ice.TestOnlyAPathThatHasAnsweredIsLedToTheOwner` and `plane.TestAStandbyPassesAClientsDatagramsOn`.
`e2e.TestSomebodyWhoLosesHerRouteIsBackWithinTwoSeconds` holds real processes to the target, and fails on the servers of b198e301.
