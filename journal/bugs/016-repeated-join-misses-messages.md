# 16. Messages never reached somebody who had to repeat her join

**Found by** a model that tested the Go client.

**Showed as** 12 of 160 acknowledged greetings that never arrived, when a gateway died between a join's commit and its answer.

**Cause.** The repeat got the roster of that moment, and its feed began there. A roster holds the effect of every event but a message.

**Fix.** `Attached.missed` has the messages in between, by [the one rule for feeds](../readers.md), and both clients play them ahead of the feed. A released client cannot, and over 1 MiB is not sent. The answer is then
`REJOIN`: she becomes a new participant, and the sender sees the old one leave.

The roster as of the join would have served every client. But the store keeps one snapshot, which may be newer, and the log cannot be played backward.

**Tests.** `TestARepeatedJoinBringsTheMessagesSinceTheFirst`, `TestMessagesFromBeforeTheRosterComeAheadOfTheFeed` and its twin in the SDK fail without it. The probe `client/welcome` was wrong and is right.

**Cost.** A repeated join looks through the events since its first, and after a takeover may wait for the history.
