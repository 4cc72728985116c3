# 618. A leave during a handoff or an outage was lost

**Showed as** somebody who had pressed Leave, or reloaded, and stayed in the roster for 5 minutes. The others reported a gap of 30 s for her picture.

**Cause.** A gateway drops a request while it has no owner, and refuses one in an outage. Both rely on the client to ask again, and this client had gone.
The successor could not tell her from somebody who is [cut off](057-place-at-a-crash.md), who rightly keeps her place.

| Option | Verdict |
| --- | --- |
| A shorter wait for those who were there at a crash | It ends the calls of the living |
| The gateway repeats any leave whose connection has ended | A leave that was refused would take effect later, though its client had decided to stay |
| An HTTP beacon | A page's policy and a proxy may allow only the WebSocket |
| A clean close of the WebSocket means "gone" | Clients close connections in order to redial, and so do proxies |
| **A `Goodbye` message, after which the gateway asks in the client's place** | Chosen |

The session outlives its connection, and follows the room as any other does. Every 250 ms it asks for the leave under a new counter, so no refused request ever takes effect.
Workers and the log are unchanged, so it works with older workers. The SDK also says goodbye by itself at `pagehide`, and when the browser turns out to be unsupported.
If its leave is not acknowledged in a second, it goes on dialling until some gateway has taken a goodbye.

A client that dies with no word still leaves a frozen picture. That is no longer reported as a gap if its publisher is away by then.

**What failed.** A model that tested the fix cut the gateway off together with the owner. The gateway then sent away every session that it could not serve, and those with no client too.
Now it only closes the connection of one that has said goodbye (`TestAGatewayThatWasCutOffFinishesALeave`).

**Tests.** `TestALeaveThatCannotWaitTakesEffect`, "somebody who reloads in a handoff has left" and its neighbour, and `TestThePictureOfSomebodyWhoHasGoneIsNoGap`.

**Cost.** A gateway keeps such a session for 5 minutes at most, not counting outages, and at most 3,000 for a room. A reload now shows as a leave and a join, where an app with no handler of its own saw `replaced`.
A publisher who never reaches the successor no longer shows in her viewers' gaps, only as away and in the count of people with no media.

**Left.** A page that is closed with no gateway, or whose gateway stops before the room is back, still waits out its time.
