# 1060. Announcements outgrew their datagram

**Found by** two models, one that tested relays and one that followed the operator's manual.

**Showed as** relayed players that fell silent with no fault, once workers had five sealing keys. Nothing was logged.

**Cause.** A flow is announced with one ICE password for each sealing key, and a worker put eight flows in every datagram. With five keys that made 1,500 bytes or more, which the socket drops.
Only each round's last, short datagram arrived, so the relays let most flows lapse.

**Fix.** `tunnel.Pack` fills announcements by their encoded size. One flow must fit too, so `rotate add` refuses a 33rd sealing key and says what to do.
A larger ring that exists already is announced with its 39 newest keys and the one that is about to be used.

We thought of announcing only the password that the client holds. The log does not say which that is, since a client is given it before its keys are sealed.

**Cost.** More datagrams for a long ring, and a limit on its length.

**Tests.** `TestAnAnnouncementFitsTheSmallestMTU` tried only two keys. It now tries 1 to 60, and failed from three on. `TestAFullRingTakesNoMoreSealingKeys`.
