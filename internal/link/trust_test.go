package link

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternwork/lantern/internal/credentials"
)

// closesWithin is twice what a retirement may take.
const closesWithin = 2 * (trustGrace + 3) * trustEvery

// leak returns a role's credentials, a copy that no rotation reaches, and a rotation.
func leak(t *testing.T) (honest, leaked *credentials.Set, rotate func()) {
	dir, copied := filepath.Join(t.TempDir(), "credentials"), t.TempDir()
	must(0, credentials.Init(dir))
	must(0, os.CopyFS(copied, os.DirFS(filepath.Join(dir, "worker"))))
	return must(credentials.Load(filepath.Join(dir, "worker"))), must(credentials.Load(copied)), func() {
		kinds := []credentials.Kind{credentials.Certificates}
		must(0, errors.Join(credentials.Add(dir, kinds), credentials.Use(dir)))
		must(credentials.Retire(dir, kinds, nil))
	}
}

// listening is a link's two ends, each of which passes on what it receives, and then why it ended.
type listening struct {
	client, server           *Conn
	clientHears, serverHears chan error
}

func listen(t *testing.T, client, server *credentials.Set) listening {
	address, accepted := serve(t.Context(), t, server)
	l := listening{client: must(Dial(t.Context(), address, client.ClientTLS(credentials.Worker))), server: <-accepted}
	t.Cleanup(l.client.Close)
	hear := func(c *Conn) chan error {
		heard := make(chan error, 4)
		go func() {
			for err := error(nil); err == nil; heard <- err {
				err = c.Receive(&wrapperspb.BytesValue{})
			}
		}()
		return heard
	}
	l.clientHears, l.serverHears = hear(l.client), hear(l.server)
	return l
}

func next(heard <-chan error) error {
	select {
	case err := <-heard:
		return err
	case <-time.After(closesWithin):
		return errors.New("the link is still open")
	}
}

func TestALinkEndsWhenItsPeersCertificateIsRetiredUnlessItHasANewOne(t *testing.T) {
	t.Parallel()
	honest, leaked, rotate := leak(t)
	kept, dialled, accepted := listen(t, honest, honest), listen(t, honest, leaked), listen(t, leaked, honest)
	rotate()
	if err := next(dialled.clientHears); !errors.Is(err, ErrRetired) {
		t.Errorf("with a server whose certificate is retired: %v", err)
	}
	if err := next(accepted.serverHears); !errors.Is(err, ErrRetired) {
		t.Errorf("with a client whose certificate is retired: %v", err)
	}
	time.Sleep(2 * trustEvery)
	kept.client.Send(&wrapperspb.BytesValue{})
	kept.server.Send(&wrapperspb.BytesValue{})
	if err := errors.Join(next(kept.clientHears), next(kept.serverHears)); err != nil {
		t.Errorf("with both ends rotated: %v", err)
	}
}

func TestARenewalHoldsOnlyForItsOwnLinkEndAndRole(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "credentials")
	must(0, credentials.Init(dir))
	worker, admin := must(credentials.Load(filepath.Join(dir, "worker"))), must(credentials.Load(filepath.Join(dir, "admin")))
	other := listen(t, worker, worker)
	for name, c := range map[string]struct {
		holder            *credentials.Set
		elsewhere, server bool
	}{"its own": {holder: worker}, "another link's": {worker, true, false}, "the server's": {worker, false, true}, "another role's": {holder: admin}} {
		l := listen(t, worker, worker)
		state := l.client.State()
		if c.elsewhere {
			state = other.client.State()
		}
		own := must(c.holder.ClientTLS(credentials.Worker).GetClientCertificate(nil))
		l.client.enqueue(0, func(q *Queue) error { return addRenewal(q, own, binding(state, c.server)) })
		l.client.Send(&wrapperspb.BytesValue{})
		if err := next(l.serverHears); (err == nil) != (name == "its own") {
			t.Errorf("after %s renewal: %v", name, err)
		}
	}
}

func TestAnOlderBuildIsSentNoRenewal(t *testing.T) {
	t.Parallel()
	honest, _, rotate := leak(t)
	address, _ := serve(t.Context(), t, honest)
	older := must(tls.Dial("tcp", address, honest.ClientTLS(credentials.Worker)))
	defer older.Close()
	rotate()
	must(0, older.SetReadDeadline(time.Now().Add(closesWithin)))
	if sent, err := io.ReadAll(older); len(sent) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it is sent %d bytes, and then: %v", len(sent), err)
	}
}

func TestAPlainConnectionEndsWhenItsPeersCertificateIsRetired(t *testing.T) {
	t.Parallel()
	honest, leaked, rotate := leak(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := tls.Client(must(net.Dial("tcp", listener.Addr().String())), leaked.ClientTLS(credentials.Worker))
	defer client.Close()
	server, heard := tls.Server(must(listener.Accept()), honest.ServerTLS()), make(chan error, 1)
	defer server.Close()
	CloseWhenRetired(server, honest.ServerTLS())
	go func() {
		_, err := server.Read(make([]byte, 1))
		heard <- err
	}()
	must(0, client.Handshake())
	must(client.Write([]byte{1}))
	must(0, <-heard)
	go func() {
		_, err := server.Read(make([]byte, 1))
		heard <- err
	}()
	rotate()
	if !errors.Is(next(heard), net.ErrClosed) {
		t.Error("the connection is still open")
	}
}
