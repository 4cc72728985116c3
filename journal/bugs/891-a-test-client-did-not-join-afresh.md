# 891. A test's client did not join afresh

**Showed as.** `TestAMeetingsLastEventsComeBeforeThoseOfTheNext` failed in one of three runs of the gateway's tests on three busy cores. A join that came 11 ms after its room's meeting had ended got `REJOIN`.

**Cause.** A gateway dates a join by its copy of the shard's clock, which lags by the time that the store's last message took. The join then seems to be from before the end, and the room cannot tell it from a late copy.
That answer is [by design](../late-joins.md), and real clients join afresh by themselves. The tests' own client took it for a failure. We read this from the logs and the code, and did not measure the lag.

**Fix.** That client now joins afresh once, on that answer alone. A server that gives it to every such join still fails the test.

**How it was found.** Since [820](820-video-came-back-late.md) had failed in a quarter of its runs without being noticed, we ran the quicker packages' tests 20 times each, and those of the gateway, `e2e` and the command three times. This was the only test that failed.
