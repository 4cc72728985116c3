// Package tcp sets up TCP sockets so that a burst cannot stall them.
//
// Linux sends a full segment only when the peer's window holds all of it. A receiver that has
// had many small packets narrows its window, and on loopback, where a segment has 64 KiB, the
// window can end up smaller than one. The sender then waits for a timer that each packet
// from the peer restarts, so a connection that is busy the other way stalls for good.
// See journal/link-stall.md.
package tcp

import (
	"errors"
	"net"
	"syscall"
)

// maxSegment is a small part of any window. Networks with ordinary packets never reach
// it, and on others segmentation offload still moves 64 KiB at a time.
const maxSegment = 4096

// Dialer returns a dialer whose connections have small segments, in both directions.
func Dialer() *net.Dialer {
	return &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { return limitSegments(socket) }}
}

// LimitSegments does the same for the connections that a listener has yet to receive.
func LimitSegments(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return limitSegments(socket)
}

func limitSegments(socket syscall.RawConn) error {
	return set(socket, func(fd int) error { return setMaxSegment(fd, maxSegment) })
}

func set(socket syscall.RawConn, option func(fd int) error) error {
	var failure error
	err := socket.Control(func(fd uintptr) { failure = option(int(fd)) })
	return errors.Join(err, failure)
}

// AnswerInPlaceOfAcks has a listener's connections hold their first acknowledgements back for an answer, as Linux does with later ones.
func AnswerInPlaceOfAcks(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return set(socket, delayAcks)
}

// maxUnsent is enough for the kernel to keep a connection busy until its writer's next turn.
const maxUnsent = 32 << 10

// LimitUnsent has a listener's connections take more bytes only while few wait to be sent. The kernel would otherwise
// keep megabytes for each slow reader, which count against the process's memory. It does not limit the bytes in flight.
func LimitUnsent(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return set(socket, func(fd int) error { return setMaxUnsent(fd, maxUnsent) })
}
