# 3002. A busy gateway blamed its worker

**Found by** reading the gateway, after a healthy worker had been failed as `unreachable` in a warm-up of 3,000 joins a second ([one-cell.md](../one-cell.md)). That run's logs were not kept.

**Cause.** A gateway left out of a worker's silence the time in which its whole process stood still, but not the time in which only that link went unserved.
A link's turn waits for a room with 256 messages in its inbox. The question for a keepalive is written in a turn too, so it had not even left.
A large room that fills keeps the link to its worker busy on every gateway at once, and most gateways' word for 1.5 s is a verdict.

**Evidence.** With 4,700 people and all servers on one core, links went unserved for up to 301 ms, where 200 is a report. We did not reproduce the 1.5 s, so this is the likely cause of that verdict, and not a proven one.

**Fix.** Time in which a link is in its turn, or waits for an urgent one, is no silence.

**Test.** `TestAGatewayThatIsNotReadingALinkDoesNotBlameItsWorker` failed before.
