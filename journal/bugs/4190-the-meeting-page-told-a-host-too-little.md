# 4190. The meeting page lost its links to recordings, and told a host too little

**Found by** a model that used the page of `lantern dev` as a new user would.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A recording's link went with its meeting, or at a restart | Links came from the running meetings | They come from the folder of recordings |
| A host in a breakout saw no knock at the main room, and did not hear that its recording had ended | A page hears only of the room that it is in | It asks `lantern dev` about her other rooms every 1.5 s |
| Somebody who was in the lobby during a call-back joined the empty breakout | Its meeting lingers | The server compares the time of her move with that of the last call-back |
| Somebody who was made a host had no breakouts and no recordings, and was not told | Only a host's token named the breakouts, and the server went by the token alone | Every token names them, the server also asks the room, and the page tells her |
| Two kills made one row, and the summary counted none | Rows went by the epoch, and a summary is of one room | Rows start afresh at a move, and the page adds what it saw in earlier rooms |
| "Keep the chat" promised a server that was not there, and with no ffmpeg a recording was starting for ever | The page did not know how `lantern dev` was started | It is told, and says what is missing |
| Each line of chat pulled a reader to the end, and a line of spaces was sent | Neither was checked | Both are |
| One guest who encrypted made the host read that the meeting was encrypted | The notice did not say whose media it meant | It names them |

**Cost.** A host's page now polls also while its list of people is closed. Whoever hosts a room under `lantern dev` sees the films of its earlier meetings.

**Left.** A host must go back to the main room to answer a knock. "Move everybody to" from inside a breakout is no call-back, so it misses somebody who is in the lobby.

**Tests.** `sdk/js/test/overview.test.ts`. The notices about ffmpeg and about who encrypts have none of their own.
