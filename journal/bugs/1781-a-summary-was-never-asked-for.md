# 1781. `getSummary` failed after one late pong

**Found by** a model that ran the browser tests while 30% of the CPU was stolen. The test of a gallery with 64 tiles failed with "no summary came".

**Cause.** The SDK does not send the question while its gateway seems silent, and sent it later only at an `Attached`. A gateway that is heard again on the same connection brings none.

**Fix.** The question is also sent when the connection is served again. The Go client sends it in any case.

**Test.** "a summary that is asked for while the gateway is silent comes when that is heard again", which gave the same error without the fix.
