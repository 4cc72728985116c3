# 18. A slow reader could not resume

**Found by** a model that tested the Go client.

**Showed as** `REJOIN` for a bot that had never left, and 2,380 of 3,935 messages lost.

**Cause.** The owner took every connected client for at most 20 s behind. The gateway's 4 MiB and two kernels' buffers hold minutes of a chat.

**Fix.** Every message from a client says how far it has read. A ping would not do, since a client that makes requests never needs one. The gateway passes that on when it is short of what it has sent,
at most every 3 s, and again to each new owner. History is kept from there, within the room's 26 MiB.

**Tests.** `TestHistoryIsKeptForASlowReader` and `TestEachOwnerHearsOfAClientThatIsBehind` fail without it. The probe `client/slow-reader` was wrong and is right.

**Cost.** In a busy room, up to one small message to the owner for each ping. The gateway takes the room's lock for it, after the pong has left.

**Released clients** say nothing of their position, but their WebSocket answers a Ping frame when it reads one. So the gateway sends them one with the feed's position, at most every 3 s and only after
an event, and takes the echo for their word. `TestTheOwnerHearsOfAReleasedClientThatIsBehind` fails without it. The kernel's count of unsent bytes would miss what lies in the client's own buffer.
