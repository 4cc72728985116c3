# 2214: a token that was signed after a removal was refused

**Found by** a model that ran LiveKit's own libraries against lantern. An app removed a stale session and signed a fresh token, which was refused in 16 of 16 tries.

**The cause.** Those libraries date a token in whole seconds, so one from the second of the removal may be from before it or after it. The room took it for older.

| Option | Verdict |
| --- | --- |
| Take such a token for newer, unless it is the one that she joined with | Any other that she had fetched in that second would lift the removal |
| Have the room service answer once the second is over | Chosen. Every token that is signed after the answer is then newer, and the change still takes effect at once |

It costs half a second on average, for a removal and for a change of permission or name.

**Left.** A change of only metadata or attributes does not wait, since apps make those many times a second. A token with other values, from the rest of that second, loses to it.
An undated token cannot be told from her old one. `livekit-server-sdk` 2.9.7 to 2.15.0 sign `"nbf": 0`, and 2.15.1 is the first that dates its tokens. The libraries for other languages were not checked.

**Test.** `TestATokenThatIsSignedAfterAnAnswerIsNewerThanItsChange` failed without the fix.
