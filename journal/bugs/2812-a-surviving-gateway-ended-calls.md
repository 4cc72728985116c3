# 2812 and 2813. After the loss of every disk, a surviving gateway ended calls

**Found by** a model that played pairs of faults.

## 2812. Every worker died too

**Showed as** 12 of 12 calls ending as `lost`, though their gateways had run all along.

**Causes.** A gateway that heard nobody sent its clients away, and a new era takes back only those whose connection has held. [Bug 1072](1072-evicted-before-a-new-era.md) had left that case out.
With that mended, 10 to 12 calls still ended. The clients were advised to try other gateways, and one that could not speak for them answered `lost` before their own had heard of the era.

**Fix.** Such a gateway now only advises, as it does when it hears half of the workers. For the first 10 s of an era, a resume that is only a probe is told to try again in place of `lost`.
All 12 then came back, with the store founded after 0.5 s and after 11 s.

| Other options | Why not |
| --- | --- |
| Believe everybody after a total loss, as a restarted gateway does | It lets in sleepers who had been removed or replaced |
| Believe a client's word on when it was last served | It needs a new field in every client, and a clock that runs during sleep |

**Tests.** `TestAProbeIsNotToldThatItsSessionIsLostWhileAnEraIsNew`. `TestAGatewayThatHearsNobodyTakesNoClients` now expects advice, where it expected the connection's end.

## 2813. The name had passed to an added shard

**Showed as** "the room has ended", for people whose meeting had been lost.

**Cause.** The name's next meeting began in the added shard, whose log takes any earlier meeting to be over.

**Fix.** The gateway says `lost` in place of that, if the shard that her ticket names has begun an era since. She is not taken back, and her app decides whether to join again.

**Test.** `TestAMeetingThatItsShardHasLostIsNotSaidToHaveEnded` failed before.
