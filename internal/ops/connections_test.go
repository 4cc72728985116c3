package ops

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

func TestIdleConnectionsAreBoundedAndKeepNoCheckOut(t *testing.T) {
	address := clustertest.FreeAddress(t).String()
	if err := Start(t.Context(), Config{Role: "store", Address: address}); err != nil {
		t.Fatal(err)
	}
	closed := make(chan struct{}, 3*maxConnections)
	for range cap(closed) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: x\r\n\r\n")
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			closed <- struct{}{}
		}()
	}
	for left := cap(closed); left > maxConnections; left-- {
		select {
		case <-closed:
		case <-time.After(10 * time.Second):
			t.Fatalf("%d connections stay open", left)
		}
	}
	response, err := http.Get("http://" + address + "/livez")
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatal(response, err)
	}
	_ = response.Body.Close()
}
