# 1088. Junk counted as load

**Found by** a model that read the journal for what had been left open.

**Showed as** a fleet load of 0.34 from two workers with three people, when each media port got 300,000 meaningless datagrams a second. No join was refused in that run. An earlier flood had got `FULL`.

**Cause.** A worker shared all of its loops' time, its CPU and its received bytes among its rooms, whoever had caused them. Small rooms then seemed dear, and admission goes by the rooms' costs.

**Fix.** A datagram that nobody takes adds no bytes, and its share of the time for reading the socket is left out of the rooms' costs, as handshakes are. Such datagrams have their own count among the drops.

**Cost.** One more reading of the clock when a socket had junk. A flooded worker is offered people as if it were not, until it sheds.

**Left.** A flood that fills the link, or that names a live transport. We did not change the gateways' limits on connections: strangers' make way, and an identity holds eight at each gateway, but many valid tokens can still fill one. `TestOneRoomsPeopleCannotFillAGateway` is marked for that.

**Test.** `TestJunkDoesNotCountAsLoad` failed before.
