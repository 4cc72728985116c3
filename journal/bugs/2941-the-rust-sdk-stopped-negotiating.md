# 2941. The Rust SDK stopped negotiating, and joined again

**Found by** two tests with `rtc-node`, once each. Her gateway logged "the client does not negotiate" 15 s after somebody had joined. Meanwhile she could be given no new track.

**Cause.** A gateway asks for a second offer straight after an answer, since nothing else shows that the answer was applied. The Rust SDK negotiates in a task, which sets its state to idle and only then notes that it has ended.
A request between the two is left to that task, and no other ever starts. Our request was always waiting just behind the answer, so it aimed at that moment. Asking again would not help.

**Fix.** Such a client is sent the request ahead of the answer, which it heeds once it has applied that. Any other request waits until 200 ms after the last answer.

Somebody published and unpublished a microphone in a loop, on four busy cores. Before, each of eight listeners was stuck, after 5 to 488 rounds. Now none of eight was, in 2,014 rounds together. A round takes up to 200 ms longer, but a track that comes alone waits no longer than before.
The test is `TestTheRustSDKIsAskedForAnOfferAheadOfAnAnswerOrWellAfterIt`. A client that takes over 200 ms to apply an answer can still meet the race.
