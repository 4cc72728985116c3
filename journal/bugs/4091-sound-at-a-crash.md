# 4091. At a crash the start of a word was lost, or old sound was played

**Found by** two models, one of which listened to real browsers.

## The start of a word

**Showed as** 80 to 130 ms missing from one word in six, when a silent microphone began to speak just before its worker was killed.

**Cause.** A successor asks for the sound that went to the failed worker, from an index that it predicts by the time since the stream was logged. Under DTX a pause uses almost no indexes. So after a pause that the log had not heard of, the request began beyond the word.

**Fix.** The stream's first packet shows where it really stands. If the request began too late, the successor asks for the rest, and holds what it has for a round trip so that the word plays in order.

Always asking from the logged index had been proposed. A steady talker is logged once in minutes, so each would then send all of her history again, in the very moment when the successor is busiest.

**Test.** `media.TestAWordThatFollowsAPauseIsRetransmittedFromItsStart` lost 1 to 12 packets before.

**Cost.** Such a word is heard one round trip later than a steady talker's. Other streams get no more requests than before.

## Old sound

**Showed as** 60 ms of speech that was 2.8 s old. The talker had heard of the successor that late, and had ended her sentence meanwhile.

**Cause.** The request reaches a second past the takeover, but the limit of 800 ms applied only to what was due before the takeover.

**Fix.** Until a stream's first timely packet, the limit applies to all that was asked for.

**Test.** `media.TestAnAnswerThatComesSecondsLateIsNotPlayed` played three packets before.
