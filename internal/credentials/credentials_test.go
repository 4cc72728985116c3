package credentials

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/token"
)

var everything = []Kind{Certificates, Sealing, Tokens}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCluster(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	must(t, Init(dir))
	return dir
}

// frozen loads a role's folder as it is now, like a process that a change has yet to reach.
func frozen(t *testing.T, dir string, role Role) *Set {
	t.Helper()
	s, err := LoadRole(filepath.Join(dir, string(role)), role)
	must(t, err)
	s.checked = time.Now().Add(time.Hour)
	return s
}

// handshake returns the role that the server sees.
func handshake(t *testing.T, client, server *tls.Config) (Role, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	must(t, err)
	defer listener.Close()
	dialed := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		dialed <- err
		if err == nil {
			_ = conn.Close()
		}
	}()
	var conn net.Conn
	conn, err = listener.Accept()
	must(t, err)
	defer conn.Close()
	err = conn.(*tls.Conn).Handshake()
	return PeerRole(conn.(*tls.Conn).ConnectionState()), errors.Join(err, <-dialed)
}

func TestHandshakes(t *testing.T) {
	dir := newCluster(t)
	store, worker := frozen(t, dir, Store), frozen(t, dir, Worker)
	if role, err := handshake(t, worker.ClientTLS(Store), store.ServerTLS()); err != nil || role != Worker {
		t.Errorf("the store saw %q, %v", role, err)
	}
	stranger := frozen(t, newCluster(t), Worker).ClientTLS(Store)
	stranger.VerifyConnection = nil
	anonymous := worker.ClientTLS(Store)
	anonymous.GetClientCertificate = nil
	for name, pair := range map[string][2]*tls.Config{
		"a server of the wrong role": {worker.ClientTLS(Store), worker.ServerTLS()},
		"a client of the wrong role": {worker.ClientTLS(Store), store.ServerTLS(Store)},
		"another cluster's server":   {worker.ClientTLS(Store), frozen(t, newCluster(t), Store).ServerTLS()},
		"another cluster's client":   {stranger, store.ServerTLS()},
		"no client certificate":      {anonymous, store.ServerTLS()},
	} {
		if _, err := handshake(t, pair[0], pair[1]); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestSealing(t *testing.T) {
	dir := newCluster(t)
	worker := frozen(t, dir, Worker)
	sealed := worker.Seal([]byte("keys"), []byte("room"))
	if plain, err := frozen(t, dir, Worker).Open(sealed, []byte("room")); err != nil || string(plain) != "keys" {
		t.Errorf("another worker got %q, %v", plain, err)
	}
	for _, role := range []Role{Store, Gateway, Admin} {
		if _, err := frozen(t, dir, role).Open(sealed, []byte("room")); err == nil {
			t.Errorf("%s opened a worker's secret", role)
		}
	}
	if _, err := worker.Open(sealed, []byte("other")); err == nil {
		t.Error("opened in another context")
	}
	for i := range sealed {
		altered := bytes.Clone(sealed)
		altered[i]++
		_, alteredErr := worker.Open(altered, []byte("room"))
		if _, cutErr := worker.Open(sealed[:i], []byte("room")); alteredErr == nil || cutErr == nil {
			t.Fatalf("opened though altered or cut at %d", i)
		}
	}
	if len(worker.TokenKeys())+len(frozen(t, dir, Store).TokenKeys()) > 0 {
		t.Error("a worker or a store can sign tokens")
	}
}

func TestFiles(t *testing.T) {
	dir := newCluster(t)
	if Init(dir) == nil {
		t.Error("Init replaced a cluster's credentials")
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "one role's folder") {
		t.Errorf("loading the parent folder: %v", err)
	}
	if _, err := LoadRole(filepath.Join(dir, "admin"), Gateway); err == nil {
		t.Error("loaded the wrong role")
	}

	gateway := frozen(t, dir, Gateway)
	key := gateway.TokenKeys()[0]
	files, err := filepath.Glob(filepath.Join(dir, "gateway", "*"))
	must(t, err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, []byte("\uFEFF"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	}
	if !bytes.Equal(frozen(t, dir, Gateway).TokenKeys()[0].Secret, key.Secret) {
		t.Error("CRLF or a byte-order mark changed a key")
	}

	must(t, os.WriteFile(filepath.Join(dir, "gateway", tokenFile), []byte("\nabcdefgh hunter2\n"), 0o600))
	if _, err := Load(filepath.Join(dir, "gateway")); err == nil || !strings.Contains(err.Error(), "token.keys:2") || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("a short secret: %v", err)
	}
	gateway.checked = time.Time{}
	if gateway.TokenKeys()[0].ID != key.ID {
		t.Error("a damaged file replaced a good key")
	}
}

// fleet is every role at one step of a rotation.
type fleet map[Role]*Set

func freeze(t *testing.T, dir string) fleet {
	t.Helper()
	f := fleet{}
	for _, role := range roles {
		f[role] = frozen(t, dir, role)
	}
	return f
}

// accepts lists the kinds of another fleet's credentials that f accepts.
func (f fleet) accepts(t *testing.T, other fleet) (kinds []Kind) {
	t.Helper()
	if _, err := handshake(t, other[Worker].ClientTLS(Store), f[Store].ServerTLS()); err == nil {
		kinds = append(kinds, Certificates)
	}
	_, workerErr := f[Worker].Open(other[Worker].Seal(nil, nil), nil)
	if _, err := f[Gateway].Open(other[Gateway].Seal(nil, nil), nil); err == nil && workerErr == nil {
		kinds = append(kinds, Sealing)
	}
	if slices.ContainsFunc(f[Gateway].TokenKeys(), func(k token.Key) bool { return bytes.Equal(k.Secret, other[Admin].TokenKeys()[0].Secret) }) {
		kinds = append(kinds, Tokens)
	}
	return kinds
}

func TestEachStepOfARotationWorksWithTheLast(t *testing.T) {
	for _, kinds := range [][]Kind{everything, {Certificates}, {Sealing}, {Tokens}} {
		dir := newCluster(t)
		first := freeze(t, dir)
		retire := func() error { _, err := Retire(dir, everything, func(string) bool { return false }); return err }
		add := func() error { return Add(dir, kinds) }
		if Use(dir) == nil {
			t.Error("used nothing")
		}
		before := first
		for i, step := range []func() error{add, add, func() error { return Use(dir) }, retire, retire} {
			must(t, step())
			after := freeze(t, dir)
			if a, b := after.accepts(t, before), before.accepts(t, after); len(a)+len(b) != 2*len(everything) {
				t.Fatalf("%v, step %d: the new accept %v, and the old accept %v", kinds, i, a, b)
			}
			if i == 0 && retire() == nil {
				t.Error("retired in the middle of a rotation")
			}
			before = after
		}
		untouched := slices.DeleteFunc(slices.Clone(everything), func(k Kind) bool { return slices.Contains(kinds, k) })
		if still := before.accepts(t, first); !slices.Equal(still, untouched) {
			t.Errorf("after rotating %v, the old %v are accepted", kinds, still)
		}
	}
}

func TestALongCallKeepsItsSealingKey(t *testing.T) {
	dir := newCluster(t)
	worker := frozen(t, dir, Worker)
	sealed := worker.Seal([]byte("keys"), nil)
	for range 2 {
		must(t, errors.Join(Add(dir, everything), Use(dir)))
		kept, err := Retire(dir, everything, func(id string) bool { return id == SealedUnder(sealed) })
		must(t, err)
		worker.checked = time.Time{}
		if _, err := worker.Open(sealed, nil); err != nil || !slices.Equal(kept, []string{SealedUnder(sealed)}) {
			t.Fatalf("kept %v: %v", kept, err)
		}
		if SealedUnder(worker.Seal(nil, nil)) == SealedUnder(sealed) {
			t.Fatal("a running worker still seals under the old key")
		}
	}
}

func TestAFullRingTakesNoMoreSealingKeys(t *testing.T) {
	dir := newCluster(t)
	var full ring
	for range 32 {
		full = append(full, newKey())
	}
	must(t, os.WriteFile(filepath.Join(dir, string(Worker), sealingFile), full.text(), 0o600))
	if err := Add(dir, everything); err == nil || !strings.Contains(err.Error(), "retire") {
		t.Fatalf("another key was added, or the reason is unclear: %v", err)
	}
	must(t, errors.Join(Add(dir, []Kind{Certificates}), Use(dir)))
	_, err := Retire(dir, everything, func(string) bool { return false })
	must(t, errors.Join(err, Add(dir, everything)))
}

func TestASecondUseSaysThatTheFirstIsDone(t *testing.T) {
	dir := newCluster(t)
	must(t, errors.Join(Add(dir, everything), Use(dir)))
	if err := Use(dir); err == nil || !strings.Contains(err.Error(), "already in use") {
		t.Errorf("got %v", err)
	}
}

func TestTheRecordersFolderFollowsARotation(t *testing.T) {
	dir, tokens := newCluster(t), []Kind{Tokens}
	check := func(after string) {
		keys, _, err := ReadTokenKeys(filepath.Join(dir, "recorder", tokenFile))
		if want := frozen(t, dir, Gateway).TokenKeys(); err != nil || !reflect.DeepEqual(keys, want) {
			t.Errorf("after %s, recorders have %d keys that are not the gateways': %v", after, len(keys), err)
		}
	}
	check("init")
	must(t, os.RemoveAll(filepath.Join(dir, "recorder"))) // The last release made none.
	must(t, Add(dir, tokens))
	check("add")
	must(t, Use(dir))
	check("use")
	_, err := Retire(dir, tokens, nil)
	must(t, err)
	check("retire")
}
