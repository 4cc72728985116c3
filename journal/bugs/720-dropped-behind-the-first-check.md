# 720: What came right behind a client's first ICE check was dropped

**Seen.** On an idle cluster, a join without media took 128 ms at the median, where commit c2244db took 29. We came upon it while looking for the queue in a rush of joins.

**Cause.** The Go client sends its DTLS hello without waiting for the answer to its check, and after an ICE restart its media ([round-trips.md](../round-trips.md)).
Since [all cores share one port](../all-cores.md), a loop sorts a whole batch into inboxes before any partition has its turn, and only the partition can verify a check.
So the hello came from an address that had not passed yet. The client sent it again after 100 ms.

**Fix** (32b72863†). Each socket remembers which transport an unknown address has named, and what follows from that address goes to the same inbox.
The partition takes it only if the check before it was authentic. The median is 28 ms again. Browsers wait for the answer, so they never paid this.

**Test.** `TestWhatComesRightBehindACheckIsTakenIfThatIsAuthentic`, in which no handshake began.
