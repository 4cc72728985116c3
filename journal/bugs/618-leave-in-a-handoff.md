# 618. A leave during a handoff or an outage was lost

**Showed as** somebody who had pressed Leave, or reloaded, and stayed in the roster for 5 minutes. The others reported a gap of 30 s for her picture.

**Cause.** A gateway drops a request while it has no owner, and refuses one in an outage. Both rely on the client to ask again, and this client had gone.
The successor could not tell her from somebody who is [cut off](057-place-at-a-crash.md), who rightly keeps her place.

| Option | Verdict |
| --- | --- |
| A shorter wait for those who were there at a crash | It ends the calls of the living |
| The gateway repeats any leave whose connection has ended | A leave that was refused would take effect later, though its client had decided to stay |
| Only an HTTP beacon | A page's policy and a proxy may allow only the WebSocket |
| A clean close of the WebSocket means "gone" | Clients close connections in order to redial, and so do proxies |
| **A `Goodbye` message, after which the gateway asks in the client's place** | Chosen |

The session outlives its connection, and follows the room as any other does. Every 250 ms it asks for the leave under a new counter, so no refused request ever takes effect.
Workers and the log are unchanged, so it works with older workers. The SDK also says goodbye by itself at `pagehide`, and when the browser turns out to be unsupported.
If its leave is not acknowledged in a second, it goes on dialling until some gateway has taken a goodbye.

A client that dies with no word still leaves a frozen picture. That is no longer reported as a gap if its publisher is away by then.

**What failed.** A model that tested the fix cut the gateway off together with the owner. The gateway then sent away every session that it could not serve, and those with no client too.
Now it only closes the connection of one that has said goodbye (`TestAGatewayThatWasCutOffFinishesALeave`).

**Firefox never said goodbye at a reload.** The first tests ran only in Chromium. A model that tested the fix logged the socket's state in Firefox 140 and 153. At a reload or a navigation
it was open at `beforeunload`, and closed by `pagehide`, in all 8 tries. So nobody left, even in a healthy cluster, and apps' own `pagehide` handlers had never worked there either.
When a tab was closed the socket was still open, but the leave arrived in only 3 of 7 tries, on a busy machine.

| Option | Verdict |
| --- | --- |
| Say goodbye at `beforeunload` | The page may stay, as after a download link or a cancelled dialog, and she would be put out of her call |
| Take the close code 1001, "going away", as a goodbye | A proxy that stops may send the same code, and the socket closes before it is certain that the page goes |
| **Also post the `Resume` and the `Goodbye` as a beacon** | Chosen. The gateway treats it as a connection that has sent both and closed, so the owner checks the secret as ever |

Every page sends both, since none can tell whether its WebSocket's last message got out. That costs one request and one resume for each page that is closed in a call.
Where a policy forbids the beacon, or the gateway is older, Firefox is no worse off than before.

**Under load,** 94 Go clients joined and left six uneven rooms for a minute, half of them under one identity each, through 12 kills, pauses, drains and outages. Each closed within 0.6 s of its `Leave`.
All 1,693 stays ended once, and nobody else left. On c2244db's servers, without the two pauses of a gateway, 111 of 1,762 were still in the roster at the end.

**Tests.** "a Firefox page that is reloaded in an outage has left" and its two neighbours, `TestALeaveThatCannotWaitTakesEffect`, "somebody who reloads in a handoff has left" and its neighbour, and `TestThePictureOfSomebodyWhoHasGoneIsNoGap`.

**Cost.** A gateway keeps such a session for 5 minutes at most, not counting outages, one for each participant, and at most 3,000 for a room and 20,000 in all. A reload now shows as a leave and a join, where an app with no handler of its own saw `replaced`.
A publisher who never reaches the successor no longer shows in her viewers' gaps, only as away and in the count of people with no media.

**Left.** A page that is closed with no gateway, or whose gateway stops before the room is back, still waits out its time.

**A closed Firefox tab still lost its goodbye,** rarely on an idle machine, and in 6 of 12 tries on two cores. There were two causes, and our first guess found only the smaller one.

| Change | Goodbyes that arrived |
| --- | --- |
| In a bare page, a beacon or a `keepalive` fetch whose body is a Blob | 10 and 9 of 20 |
| In that page, a beacon of plain bytes | 20 of 20 |
| The SDK with plain bytes | 14 of 26 |
| The same, with the beacon ahead of the WebSocket's goodbye | 13 of 24 |
| **The same, with each goodbye in a `pagehide` listener of its own** | 60 of 60, of which 36 were in an outage |

In the failures the SDK's listener never reached `sendBeacon`, raised no error, and was followed by another listener that ran to its end. So Firefox aborts whichever script is running at one moment of a tab's
closing. We take that moment to be when the tab's process is told to end, but have not seen it in Firefox's logs. One abort can stop only one of two listeners.
