# 4601. A frozen gateway hid the next standby

**Found by** a model that read the clients' code, after a run in which a kill 2 s after a zone had frozen left 1,245 people with no pair.

**Cause.** An owner sends a route in the media to whoever has not confirmed her standby. Both clients ignored such a route while signalling seemed to work, since it might be older than the last one that came that way.
Somebody who hears her worker takes up to 10 s to find that her gateway has frozen, so she ignored it just when she needed it. The simulated clients of the seeded tests hang up at once, and could not show that.

**Fix.** Clients always take the standbys of such a route. They are only a hint, and a list that is one change old still has one of the two right.

**Cost.** None was measured. Released clients still ignore the route, so planned moves go on waiting while a gateway is silent.

**Test.** `client.TestAStandbyThatIsPostedPastAFrozenGatewayIsChecked`, and `sdk/js/test/standby.test.ts` behind stalled gateways.
