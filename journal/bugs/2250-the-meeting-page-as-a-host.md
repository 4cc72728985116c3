# 2250. The meeting page let a host down

**Found by** a model that held a class on the page in Chromium.

| Showed as | Cause | Now |
| --- | --- | --- |
| A host could not see or recall her breakouts, or find her recording | A participant sees one room, and the rest is the app server's job. The page had no such server | `lantern dev` does that job for a host's token, and the list of people shows both |
| A reload in a breakout led to the main room | The tab asked for the main room's token | It names its breakout, and gets a token for that while a meeting runs there |
| An arrow key moved everybody | A closed menu changes at each key | A key only looks, and Enter moves |
| A host was not told of a move that failed | Only the mover was | She is told of a refusal, and of anybody who is back within 15 s |
| A move erased the chat, which opened on old lines and hid what was pending | | It keeps its lines with a note of the move, opens at the end, and shows "Sending…" |
| A double click on Record left a failed recording | The second click stopped it | It counts once |
| Encrypt could not be unticked | The address says that a meeting is encrypted, so that a link without its key does not lead into the clear | That only ticks the box |
| A phone squeezed the recording's badge | It shared a row | It has its own |
| The LiveKit example was silent about its end and its recording | | It says both |

We first thought of recalling with no server: the host would hop into each breakout, and move everybody from there. Everybody would see and hear her come and go, and she could still not see who is where.
So a page that a gateway serves has no overview, and no way back into a breakout after a reload: the app that signs its tokens must do those.

**Test.** "a host sees her breakouts and calls them back, and finds her recording" in `sdk/js/test/breakouts.test.ts`. The badge was checked by a screenshot.
