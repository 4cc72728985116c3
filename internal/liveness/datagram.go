// Package liveness is the UDP side of failure detection.
//
// TCP cannot show that a worker has been silent for 70 ms, since one lost segment
// holds a link up for longer. So each worker sends a UDP heartbeat to a few other
// workers, its observers, which tell the store when the heartbeats stop. A store
// node then probes the worker itself. Package placement weighs that evidence.
package liveness

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// A datagram's first byte is its kind.
const (
	// A heartbeat goes on with its fields, sealed.
	kindHeartbeat = 1 + iota
	// A probe goes on with the worker's id, the time of sending and a MAC.
	kindProbe
	// An answer is the probe, sent back with this kind.
	kindAnswer
	// KindReadings shares the port, and belongs to package readings.
	KindReadings
)

const (
	macSize   = 16
	probeSize = 1 + 8 + 8 + macSize
)

// heartbeatContext keeps anything else that workers seal from passing for a heartbeat.
var heartbeatContext = []byte("lantern heartbeat")

// Sealer encrypts under the key that only workers have.
type Sealer interface {
	Seal(plain, context []byte) []byte
	Open(sealed, context []byte) ([]byte, error)
}

type heartbeat struct {
	worker, sequence uint64
}

func (h heartbeat) seal(keys Sealer) []byte {
	return append([]byte{kindHeartbeat}, keys.Seal(appendPair(nil, h.worker, h.sequence), heartbeatContext)...)
}

// openHeartbeat ignores fields that a later version may add.
func openHeartbeat(keys Sealer, datagram []byte) (h heartbeat, ok bool) {
	if len(datagram) == 0 || datagram[0] != kindHeartbeat {
		return h, false
	}
	plain, err := keys.Open(datagram[1:], heartbeatContext)
	if err != nil || len(plain) < 16 {
		return h, false
	}
	h.worker, h.sequence = readPair(plain)
	return h, true
}

// probeKey is known to one store node alone. A worker only echoes a probe, so it
// needs no key, and nobody can make up an answer to a probe that was never sent.
type probeKey [32]byte

func (k *probeKey) appendProbe(b []byte, worker uint64, sent time.Duration) []byte {
	body := appendPair(nil, worker, uint64(sent))
	return append(append(append(b, kindProbe), body...), k.mac(body)...)
}

func (k *probeKey) openAnswer(datagram []byte) (worker uint64, sent time.Duration, ok bool) {
	if len(datagram) != probeSize || datagram[0] != kindAnswer {
		return 0, 0, false
	}
	body, mac := datagram[1:probeSize-macSize], datagram[probeSize-macSize:]
	worker, at := readPair(body)
	return worker, time.Duration(at), hmac.Equal(mac, k.mac(body))
}

func (k *probeKey) mac(body []byte) []byte {
	h := hmac.New(sha256.New, k[:])
	h.Write(body)
	return h.Sum(nil)[:macSize]
}

// isProbeFor also keeps a worker from answering strangers, who do not know its id.
func isProbeFor(worker uint64, datagram []byte) bool {
	return len(datagram) == probeSize && datagram[0] == kindProbe && binary.BigEndian.Uint64(datagram[1:]) == worker
}

func appendAnswer(b, probe []byte) []byte { return append(append(b, kindAnswer), probe[1:]...) }

func appendPair(b []byte, x, y uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, x), y)
}

func readPair(b []byte) (x, y uint64) {
	return binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])
}
