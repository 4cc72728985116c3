package load

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/check"
)

// label is a message's topic and an attribute's key. It counts toward their size.
const label = "x"

// noise returns a source of bytes that do not compress, and differ for each seed.
func noise(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

// attributes returns a number of bytes of them, or of one letter's key and value at least.
func attributes(size int, seed uint64) map[string]string {
	if size == 0 {
		return nil
	}
	value := make([]byte, size)
	_, _ = noise(seed).Read(value) // It never fails.
	return map[string]string{label: hex.EncodeToString(value)[:max(size-len(label), 1)]}
}

// startMessages sends to the room at a steady rate. A refused message is not tried again.
func (p *person) startMessages() {
	plan, source := p.room.group.Messages, noise(p.seed)
	period := time.Duration(float64(time.Second) / plan.PerSecond)
	next := between(0, period, rand.New(rand.NewPCG(p.seed, messageStream)))
	data := make([]byte, plan.Bytes-len(label))
	interval := func() (wait time.Duration) {
		wait, next = next, period
		return wait
	}
	p.repeat(interval, func(due time.Duration) {
		_, _ = source.Read(data) // It never fails.
		if p.caller != nil {
			p.record.Sends(data, p.room.g.now())
			p.caller.Send(label, data)
			return
		}
		send := func() *client.Request { return p.client.SendMessage(0, label, data) }
		p.change(check.Attempt{Due: due, Message: true}, send, func() bool { return false })
	})
}
