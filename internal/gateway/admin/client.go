package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// JSON is a message as the API writes it: indented, with the schema's field
// names, and with zeros and empty lists spelled out.
func JSON(m proto.Message) []byte {
	// Marshalling fails only on text that is not UTF-8, which no decoder lets in.
	compact, _ := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
	var out bytes.Buffer
	_ = json.Indent(&out, compact, "", "  ") // protojson varies its own white space on purpose.
	return append(out.Bytes(), '\n')
}

// Client calls one gateway's API.
type Client struct {
	// URL is the gateway's, such as https://meet.example.com.
	URL   string
	Token string
	// Key is the idempotency key, if any. A repeat also has FirstTried.
	Key, FirstTried string
	// Transport may be nil, for net/http's default.
	Transport http.RoundTripper
}

// refuseRedirect is needed since a redirect would turn a DELETE into a GET, whose success means nothing.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Call sends in, which may be nil, and reads the answer into out. If the
// gateway turns the call down, the error is an *Error.
func (c Client) Call(ctx context.Context, method, path string, in, out proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	var body []byte
	if in != nil {
		var err error
		if body, err = protojson.Marshal(in); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if isBulky(path) {
		request.Header.Set("Accept", binaryType)
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	for name, value := range map[string]string{keyHeader: c.Key, firstTriedHeader: c.FirstTried} {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	response, err := (&http.Client{Transport: c.Transport, CheckRedirect: refuseRedirect}).Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	lenient := protojson.UnmarshalOptions{DiscardUnknown: true}
	unmarshal := lenient.Unmarshal
	if response.Header.Get("Content-Type") == binaryType {
		unmarshal = proto.Unmarshal
	}
	var failed adminpb.Error
	switch {
	case response.StatusCode == http.StatusOK && unmarshal(body, out) == nil:
		return nil
	case lenient.Unmarshal(body, &failed) == nil && failed.GetCode() != "":
		return &Error{Status: response.StatusCode, Code: failed.GetCode(), Message: failed.GetMessage(), FirstTried: failed.GetFirstTried()}
	case response.Header.Get("Location") != "":
		return fmt.Errorf("%s answered %q, with a redirect to %q: give the gateway's final URL", c.URL, response.Status, response.Header.Get("Location"))
	}
	return fmt.Errorf("%s answered %q, and not as a lantern gateway does", c.URL, response.Status)
}
