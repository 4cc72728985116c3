# 4051: a large class could not come back to its own empty room

**Found by** a model that sent 1,500 people, each with 4,000 bytes of attributes, to breakouts and back.

**Showed as** moves that got 200, after which the room refused 753 to 1,197 of them for its limit of 20 MiB. Their calls ended.

**Cause.** An invitation was never judged for space, and an arrival always was. The room's size was also taken as its last snapshot and all of the log since, though each return frees more than it takes.

**Fix.** An invitation is judged by what her join will add, and from version 7 holds that against all other growth. Her arrival is not judged again. Nor is somebody who turns back, or is shown or hidden, while the room keeps her token.
A state that seems full is measured again after each 256 KiB of log, so that those who have come back can publish.

Two more second verdicts went the same way: attributes that would pass 4 KiB beside the room's own, and a hidden person's place among the 3,000.

**Tests.** Each failed with its rule taken out: `TestAnInvitationHoldsHerBytes`, `TestSomebodyWhoseJoinFreesMoreThanItTakesReturnsToAFullRoom`, `TestAStateThatSeemsFullIsMeasuredAgain`, `TestNobodyIsInvitedWhoseAttributesWouldNotFit` and `TestAnInvitationHoldsAPlaceForSomebodyHidden`. `TestAMoveOfMoreThanOneQuestionIsAnsweredWhole` covers the larger questions.

**Cost.** An invitation grows by 4 bytes, and a question by each person's transfer token. Each further MiB of those adds a round trip and a commit to the move.
