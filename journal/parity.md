# Parity

In `mixed-storm` the tail of the gap is the wait for retransmissions, at 220 ms from the worker. Distant people who lose packets now get ULPFEC with cameras, and send it.
