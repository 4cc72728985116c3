// Package webhook tells an app's server what happens in its rooms: signed, in
// order for each room, and at least once.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/secret"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// SignatureHeader holds "t=SECONDS,v1=HEX", where HEX is the HMAC-SHA256 of
	// the seconds, a dot and the body.
	SignatureHeader = "Lantern-Signature"

	// maxAnswer is how much of an answer is read so that its connection can be used again.
	maxAnswer = 64 << 10
)

// encoding spells out zeros and empty lists, as the admin API does.
var encoding = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// sizeInList returns the most that a message takes of a request, with the separator after it.
func sizeInList(m proto.Message) int {
	encoded, _ := encoding.Marshal(m) // Sending it meets the same error.
	return len(encoded) + len(", ")
}

var errTooLarge = errors.New("the endpoint answered 413, that the request is too large")

// Sender posts to one endpoint. All of a worker's rooms share it.
type Sender struct {
	url  string
	sign func(header http.Header, body []byte) error
	// format is nil for our own.
	format      Format
	connections *connections
	orphans     orphans
	holds       holds
}

// NewSender reads the signing secret from a file.
func NewSender(endpoint, secretFile string) (*Sender, error) {
	if err := CheckURL(endpoint); err != nil {
		return nil, err
	}
	key, err := secret.Read(secretFile)
	if err != nil {
		return nil, fmt.Errorf("--webhook-secret-file: %w", err)
	}
	return senderTo(endpoint, func(header http.Header, body []byte) error {
		now, mac := time.Now().Unix(), hmac.New(sha256.New, key)
		_, _ = fmt.Fprintf(mac, "%d.%s", now, body)
		header.Set(SignatureHeader, fmt.Sprintf("t=%d,v1=%x", now, mac.Sum(nil)))
		header.Set("Content-Type", "application/json")
		return nil
	}), nil
}

func senderTo(endpoint string, sign func(http.Header, []byte) error) *Sender {
	s := &Sender{url: endpoint, sign: sign, connections: newConnections()}
	s.orphans.queue = s.newQueue(context.Background(), "", 0)
	return s
}

// CheckURL refuses an endpoint to which nothing could be posted.
func CheckURL(endpoint string) error {
	if !usable(endpoint) {
		return errors.New("--webhook-url must look like https://app.example.com/hooks")
	}
	return nil
}

func usable(endpoint string) bool {
	u, err := url.Parse(endpoint)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return false
	}
	port, err := strconv.ParseUint(cmp.Or(u.Port(), "80"), 10, 16)
	return err == nil && port != 0
}

func (s *Sender) post(ctx context.Context, m *adminpb.Webhook) error {
	body, err := encoding.Marshal(m)
	if err != nil {
		return err
	}
	return s.postBody(ctx, body)
}

// postBody returns errors without the URL, which may hold a secret of the app's.
func (s *Sender) postBody(ctx context.Context, body []byte) (err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if err := s.sign(request.Header, body); err != nil {
		return err
	}
	client := s.connections.current()
	defer func() {
		if err != nil && ctx.Err() == nil {
			s.connections.failed(client)
		}
	}()
	response, err := client.Do(request)
	if err != nil {
		if ctx.Err() == nil {
			// What killed this connection has likely killed the idle ones, and each would cost a timeout.
			client.CloseIdleConnections()
		}
		return errors.Unwrap(err)
	}
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswer)
	_ = response.Body.Close()
	if response.StatusCode == http.StatusRequestEntityTooLarge {
		return errTooLarge
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the endpoint answered %s", response.Status)
	}
	return nil
}
