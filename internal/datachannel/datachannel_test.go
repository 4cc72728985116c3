package datachannel

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/pion/datachannel"
	"github.com/pion/sctp"
)

func TestAnAssociationThatEndsDeliversWhatHadArrived(t *testing.T) {
	const count = 20
	near, far := net.Pipe()
	ctx, end := context.WithCancel(t.Context())
	defer end()
	served, received := make(chan int, 1), make(chan struct{}, count)
	slowly := func(string, []byte) {
		<-ctx.Done()
		time.Sleep(time.Millisecond)
		received <- struct{}{}
	}
	go func() {
		_ = new(Association).Serve(ctx, near, Config{MaxMessage: 100, Opened: func() {}, Receive: slowly})
		served <- len(received)
	}()
	client, err := sctp.ClientContext(t.Context(), sctp.WithNetConn(far), sctp.WithLoggerFactory(quiet))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	channel, err := datachannel.Dial(client, 0, &datachannel.Config{LoggerFactory: quiet})
	for i := 0; i < count && err == nil; i++ {
		_, err = channel.Write([]byte("last words"))
	}
	if err != nil {
		t.Fatal(err)
	}
	for channel.BufferedAmount() > 0 {
		time.Sleep(time.Millisecond)
	}
	end()
	if got := <-served; got != count {
		t.Errorf("%d of %d messages had been received when it returned", got, count)
	}
}
