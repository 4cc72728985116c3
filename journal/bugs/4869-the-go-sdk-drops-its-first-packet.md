# 4869. The Go SDK drops a packet that is sent just after its join (a fault of that SDK)

**Found by** a model that ran LiveKit's real clients. With one peer connection, what an app sent in the first 50 ms was lost, with no error.

**Cause,** by the source of `server-sdk-go` 2.20.0. With one connection, both its join and `publishDataPacket` wait only for the peer connection, and not for the data channels. It then ignores the error of a send on a channel that is not open.

**Why no server can fix it.** The packet never leaves the process, and the SDK keeps no copy. SCTP's handshake can begin only once the connection is up, so the window cannot be closed.
The SDK does wait for its channels if the server calls the subscriber primary, but it then looks at a second connection that it does not have. The manual lists the fault.
