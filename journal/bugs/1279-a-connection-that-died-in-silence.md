# 1279. A Go client kept a TCP connection that had died in silence

**Found by** a model that tried to break the fix of [1065](1063-a-check-is-not-a-path.md).

**Showed as** 31 s without media in a store outage, after the connection to a relay had died with no reset.

**Cause.** The client dialled again only when a read or a write failed. Its other way out, a new transport, needs the store.

**Fix.** After 2.2 s of unanswered checks it opens a new connection under the same keys, and then one every 5 s.

**Cost.** While a worker is down and cannot be replaced, each of its clients on TCP dials its relay every 5 s.

**Test.** `TestASilentRelayIsDialledAgainUnderTheSameKeys`.
