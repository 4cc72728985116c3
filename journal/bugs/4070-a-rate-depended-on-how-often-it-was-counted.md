# 4070: a rate depended on how often bytes were counted

**Found by** a model that compared summaries with its clients' sockets, in a meeting that was being recorded.

**Showed as** bills 20 to 42% too low after a crash, with `estimated_bytes` 0. Standbys' readings had since hidden it, but only while a standby hears the worker.

**Cause.** A stream's first rate came only from one interval of at least 500 ms. A recording makes its room tick every 250 ms, and each tick counted the bytes, so the rate stayed 0 and nothing was forecast. An app that polled a summary did the same.

**Fix.** `summary.Meter` gathers bytes and time until they make a sample, whoever asks and however often. It also took over the running total, which had been spread over three structures.

**Test.** `TestARateDoesNotDependOnHowOftenBytesAreCounted`. With the old rule its rate is 0 at 25 and 250 ms.

**Cost.** A recorded room now logs as often as any other.
