# 615. Guests were left behind, and a cut-off owner was told late

## The guests

**Showed as** a guest who still waited after 12 s, in no list, when her gateway was cut off with two of three workers (6 times of 6). The host had moved to the room's new owner.

**Cause.** A gateway that hears most workers takes the loss of the store for an outage. It still advised participants to try another gateway, in case it was wrong. But a separate flag decided whether joins were sent away, and it was not set in this case.

**Fix.** The flag is gone. Whenever participants are advised to look elsewhere, a join that has waited for 2 s has its connection closed, so that its client repeats it at the next gateway.

**Test.** In `TestAGuestIsNotKeptByAGatewayThatIsCutOffWithMostWorkers` her connection lasted 13 s before, and now under 1 s.

**Cost.** In a real outage in which a worker is lost as well, guests and repeated joins reconnect every 2 s, within the gateway's budget of 200 a second for such advice. Guests keep their places, since no timeout runs in an outage.

## The evictions

**Cause.** A new owner that cannot reach the old one asks gateways to pass its notice on. It asked eight at random every 4 s, because each request made a gateway dial. With one useful gateway among 80, that takes 40 s on average.

| Option | Dials of the failed worker in each round, with 100 successors and 80 gateways | Rounds until every gateway was asked |
| --- | --- | --- |
| Eight at random, as before | 800 | No bound |
| Eight at a time, in turn | 800 | 10 |
| **All, and a gateway shares one link among the successors** | 80 | 1 |

These figures are counted, not measured.

**Tests.** `TestEveryGatewayOfALargeFleetIsAskedToPassEvictionsOn` was marked as failing. `TestEvictionsForOneWorkerShareALink` saw 20 links for 20 requests before, and now one.

**Cost.** While a failed worker does not answer, each of its successors sends one message to every gateway every 4 s, for ten minutes.
