# 4903. A stream whose server fell silent listed no hole

**Found by** a model that tested the operator's tools, and dropped the packets of one RTMP connection.

**Showed as** a stream that stayed `active` for 18 to over 59 s, while no server got anything. It then listed 2 s as missing. If it was stopped meanwhile, it was `finished` with no hole.

**Cause.** ffmpeg's writes succeed until the kernel's buffer is full, which holds minutes of a still picture. The recorder noticed only 15 s after that.

| Option | Verdict |
| --- | --- |
| A small send buffer | It still holds many seconds of a quiet stream, and would slow a busy one on a long path |
| The recorder makes the connection, and ffmpeg goes through it | It could set a user timeout. But ffmpeg derives parts of its handshake from the URL, and we can test no real service |
| **Read the state of ffmpeg's socket from the kernel** | Chosen. Nothing changes on the wire |

**Fix.** A stream is `interrupted` while two looks in a row, half a second apart, find its socket in a second timeout or facing a closed window. After 15 s of that it connects again.

**Test.** `TestAStreamWhoseServerFallsSilentHasAHole` closes the window. The finder's scene drops packets, and now lists 16.8 s for 16 s lost.
Our first test shrank the window of a running connection. Linux counts no timeouts then, so that is still not noticed. No server should do it.

**Cost.** Each stream reads the kernel's table of TCP sockets twice a second. A stall of over a second is listed as a hole, even if the server gets that media later. Only Linux has that table.

**Left.** A model that tested the fix stopped the server's process. Its kernel acknowledged 972 KB, and the stream stayed `active` for 25 to 40 s, in three runs of four. Only RTMP's own acknowledgements could tell, and ffmpeg does not show those. To see them, the recorder would need an RTMP client of its own, which we have not tried. `TestAStreamWhoseServerHangsBehindALargeBufferHasAHole` is marked.
