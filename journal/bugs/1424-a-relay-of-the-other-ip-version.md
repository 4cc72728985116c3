# 1424. A worker accepted relays that it could not reach

**Found by** a model that tested browsers on IPv6.

**Showed as** no media for relayed clients, while every process was ready and none logged a warning.

**Cause.** Announcements leave by the worker's media socket. One that is bound to an IPv6 address cannot send to a relay's IPv4 `--listen`, and the other way round.

**Fix.** A worker refuses such a `--relay` at its start, and the manual has the rule. It costs nothing.

**Left.** A host name is not checked, since its addresses can change.

**Test.** `TestARelayNeedsTheIPVersionOfTheMediaPort`.
