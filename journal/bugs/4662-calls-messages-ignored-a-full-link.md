# 4662. LiveKit calls' messages ignored a full link

**Found by** a model that read the gateway's queues for costs that they do not count. It was not shown on real processes.

**Cause.** Our own clients' first attempts are refused while their room's link is full. A call's were passed on, up to 192 KiB for each. So 700 clients who sent files could reach the 128 MiB at which a link closes for all rooms.

**Fix.** A call's messages are refused in the same way, and it asks again after a second (b504f311).

**Cost.** That second, in a room whose link is full.

**Test.** `gateway.TestCallsMessagesAreRefusedOnceTheirRoomIsCongested` failed without the refusal. It fills the room's mail, and not a link.
