package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/token"
)

// lossySocket loses every fifth datagram that it sends to one port.
type lossySocket struct {
	client.Socket
	port *atomic.Uint32
	sent atomic.Uint32
}

func (s *lossySocket) Send(datagrams [][]byte, to netip.AddrPort) {
	for i := range datagrams {
		if uint32(to.Port()) != s.port.Load() || s.sent.Add(1)%5 != 0 {
			s.Socket.Send(datagrams[i:i+1], to)
		}
	}
}

func TestAWorkerThatLosesWhatItReceivesIsEmptied(t *testing.T) {
	c := startCall(t, 2)
	var port atomic.Uint32
	lossy := func(cfg *client.Config, _ *token.Claims) {
		listen := cfg.Listen
		cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
			socket, err := listen(receive)
			return &lossySocket{Socket: socket, port: &port}, err
		}
	}
	var people []*person
	for i := range 12 {
		people = append(people, c.join(fmt.Sprint("talker", i), lossy))
		people[i].microphone()
	}
	grey := people[0].owner()
	port.Store(uint32(grey.Media[0].Port()))
	c.awaitWithin(15*time.Second, func() error {
		if people[0].owner() == grey {
			return errors.New("the room is still on the worker")
		}
		return nil
	})
	keptTheirKeys(t, people...)
}
