# 4044: a planned upgrade lost packets

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** two things. A receiver who had been getting a file for 85 s had to join again, and lost it with 86 packets. And people who were starting cameras joined again at 8 of 42 resumes, and missed 5 to 8 packets each.

**Cause.** A call reads its feed at once, so the owner did not know that she lagged, and trimmed the log past her token's position.
The rejoin is `livekit-client`'s. If an offer with a new section is open when it resumes, it applies the last answer to that, which fails. It does so at a healthy gateway too: 17 of 30 resumes that the app itself asked for became rejoins.
Only a stopping gateway's token let her next session fetch what she had missed, and the successor's token replaced that.

**Fix.** A call tells the owner the position of her last token, as our own clients tell theirs.
After a resume of `livekit-client`, packets are held back until it has restarted ICE, or for 3 s. Her token meanwhile says exactly what she lacks, and a leave keeps her session for the next one. That also ends the loss of bug 2515, where a crash causes the same rejoin.
We did not use the owner's position for a rejoin. It cannot tell what arrived in the round trip in which she closed her connection, and her new session drops no copy.

**Tests.** `TestTheOwnerKeepsTheFeedFromWhereHerTokenWouldResume`, `TestALeaveDuringAResumeKeepsHerPacketsForHerNextSession` and `TestPacketsGoOnOnceAResumeHasRestartedICE`.
With real clients the file arrived whole, and 7 rejoins in 42 resumes missed none of 1,550 packets.

**Cost.** Packets wait for her offer after each resume. Somebody who really leaves in that moment is seen to go 10 s later.
