# 40. Webhooks stopped for a slow endpoint, and did not follow one that moved

**Found by** a model that tested the admin API, and one that tested hosts and networks.

**Showed as** no answered request for a minute, with 300 rooms and an endpoint that took 5 s. The worker hung up on over 500 in each 20 s. And after
the app had moved, every retry went to the old address, which answered 503.

**Cause.** The 10 s of `http.Client.Timeout` included the wait for one of 64 connections, so each request got one just before its deadline. Retries kept the old connection
from ever idling out, and only an error of the transport closed it.

**Fix.** A room takes one of 64 turns, and only then makes its batch, signs it and starts the clock. Any failure has the whole transport replaced, at most
once in 5 s. Closing idle connections would not do: an HTTP/2 connection that many rooms share is never idle.

**Test.** `TestASlowEndpointHasItsWholeTimeForEachOfManyRooms` and `TestRetriesFollowTheAppToANewAddress`, on real HTTP in virtual time. The probes
`api/slow-hooks` and `hosts/hook-moved` were wrong, and are right.

**Cost.** Over HTTP/2 a worker had any number of requests under way, and now has 64. While requests fail, it dials again every 5 s.
