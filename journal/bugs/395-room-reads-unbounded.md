# 395. One room's admin token took 4 GiB of a gateway by reading its room

**Found by** a model that tested what a client can cost.

**Showed as** a gateway of over 4 GiB, and acks of up to 10 s in its other rooms, while 600 connections read a room whose description was 4 MiB.

**Cause.** Reads were limited only at the store, and callers share one read of that. Each then encoded its own JSON, all at once, and held it until it was read.

**Fix.** A room's descriptions and logs are encoded in turn, and those who wait together share the newest description. After each answer the room rests for three times what encoding took, or for what its bytes take at 64 MiB a second.
A call gets 429 if it has waited 5 s, or if 64 MiB of the room's answers are unread. `POST /rooms` answers with a description too, and gets 504 then, since the room was made.

**Test.** `TestARoomsUnreadAnswersAreBounded` and `TestARoomsAnswersLeaveAtALimitedRate` failed before. `TestCallsThatWaitShareAnAnswerThatIsNoOlderThanTheirOwn` is for the sharing.

**Cost.** Reads of one large room that follow each other closely are slower. Tokens for many rooms have a share for each.
