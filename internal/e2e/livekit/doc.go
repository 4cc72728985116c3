// Package livekit tests LiveKit's unmodified clients against real processes. Run it by `make test-livekit`.
//
// Each client is a program, in js or goclient, that joins a room with a microphone and a camera, and receives everything.
// It takes commands on its standard input, one to a line, and prints what happens to it as lines of "@ MILLISECONDS TEXT".
package livekit
