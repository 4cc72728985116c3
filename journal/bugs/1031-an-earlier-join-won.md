# 1031. After an outage, an earlier join replaced a later one

**Found by** a model that checked a record of clients' requests against the promises.

**Showed as.** Somebody asked to join on two devices during an outage, 3 s apart. Afterwards she was in the meeting on the first in 17 of 40 cases.

**Cause.** A join was dated by its first unanswered try. Each refusal started that date again, so whichever client's back-off ended last seemed to have asked last.

**Fix.** A join also says how long before that try the application asked, and the stay keeps that in the log. No replay reads the field, so it needs no new version. A join that was wanted earlier than the present stay is `GONE`.
One that was wanted later but tried earlier is told to join again, which only a live client does. Clients keep the date through rejoins, and start it again at a move.

**Wrong guesses.** A longer `age_ms` would make joins too old to start a meeting after 20 s of outage. Storing the wish in place of the try would let a dead client's late copy replace a live one.

**Cost.** A few bytes for each stay. A client of the last release is still dated by its try.

**Tests.** `TestJoinsAreOrderedByWhenTheApplicationAsked` in `seeded`, `TestEveryTryOfAJoinSaysWhenTheApplicationAsked` in `client`, and its twin in the SDK.
