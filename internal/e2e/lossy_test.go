package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestLossyMessagesGoOnAfterACrashAndWithoutTheStore(t *testing.T) {
	c := startCall(t, 2)
	heard := make(chan *signalpb.LossyMessage, 1000)
	ada := c.join("ada")
	bob := c.join("bob", func(cfg *client.Config, _ *token.Claims) {
		cfg.OnLossy = func(m *signalpb.LossyMessage) { heard <- m }
	})
	// Any one may be dropped, so Ada goes on sending, as she would a cursor.
	arrives := func(topic string) {
		t.Helper()
		c.await(func() error {
			c.check(ada.SendLossy(0, topic, make([]byte, room.MaxLossy-len(topic))))
			for len(heard) > 0 {
				if m := <-heard; m.Topic == topic && m.From == ada.Session().Participant {
					return nil
				}
			}
			return fmt.Errorf("nothing arrives %s", topic)
		})
	}
	arrives("at first")
	wantCode(t, ada.SendLossy(0, "x", make([]byte, room.MaxLossy)), signalpb.Error_CODE_LIMIT)
	bob.handOff((*cluster.Process).Kill)
	arrives("after a crash")
	var err error
	for _, node := range c.Processes(cluster.Store) {
		err = errors.Join(err, node.Kill())
	}
	c.check(err)
	arrives("without the store")
}
