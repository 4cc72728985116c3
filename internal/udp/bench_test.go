package udp

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
)

// BenchmarkBareLoop only encrypts and sends, on one thread: the limit for any forwarder on this
// socket. Each of 500 subscribers in turn gets a frame of equal packets. The subscribers' sockets
// are emptied off the clock, but delivery to them over loopback is on it, as for a real worker.
func BenchmarkBareLoop(b *testing.B) {
	const header = 28 // RTP with two CSRCs and one extension
	type subscriber struct {
		*Socket
		cipher.AEAD
	}
	sender, subscribers := listen(b, "127.0.0.1:0"), make([]subscriber, 500)
	for i := range subscribers {
		block, _ := aes.NewCipher(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(i)))
		aead, _ := cipher.NewGCM(block)
		subscribers[i] = subscriber{listen(b, "127.0.0.1:0"), aead}
	}
	for _, shape := range []struct{ payload, frame int }{{200, 1}, {1100, 1}, {1100, 2}, {1100, 7}} {
		b.Run(fmt.Sprintf("%dB-x%d", shape.payload, shape.frame), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			packet, nonce, sent, received := make([]byte, header+shape.payload), make([]byte, 12), 0, 0
			for b.Loop() {
				for _, s := range subscribers {
					for range shape.frame {
						sent++
						binary.BigEndian.PutUint64(nonce[4:], uint64(sent))
						out := append(sender.Buffer(), packet[:header]...)
						sender.Queue(Path{Remote: s.Addr()}, s.Seal(out, nonce, packet[header:], packet[:header]))
					}
				}
				sender.Flush()
				b.StopTimer()
				for _, s := range subscribers {
					received += len(s.Receive())
				}
				b.StartTimer()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(received)/b.Elapsed().Seconds(), "packets/s")
			b.ReportMetric(float64(received)/float64(sent), "delivered")
		})
	}
}
