# 4803. Chromium with no gateway took no standby after a skipped epoch

**Found by** a model that tested the clients. A room was drained, and its destination crashed 200 ms later. Chromium followed the second standby, but listed no standby from then on, and the next crash left it dark until a gateway returned.

**Cause.** The SDK counted on a standby's pair only for the very next epoch, and otherwise listed the owner anew. Chromium kept the pair that it was using, so the SDK never saw it arrive. The way out, a restart with new sockets, was taken only with a gateway.

**Fix.** A route that comes in the media shows that its owner has reached the browser, so it promotes that standby whatever its epoch. And while such routes keep coming, a restart that leads to no nomination is repeated, as it is with a gateway.

**Cost.** None that we saw.

**Test.** "a posted route leads to the standby's own pair, though it skips an epoch" in `sdk/js/src/media.test.ts`.
