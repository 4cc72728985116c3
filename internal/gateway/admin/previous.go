package admin

import (
	"bytes"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// The previous release could not tell a room's empty settings from none.

// fromOldCommand reports whether a call is that release's `lantern rooms create`, which sends
// empty values for the flags that it was not given. The present command always sends a key.
func (c *call) fromOldCommand() bool {
	bareGoClient := strings.HasPrefix(c.UserAgent(), "Go-http-client/") && c.Header.Get("Content-Type") == "" && c.Header.Get(keyHeader) == ""
	return bareGoClient && bytes.HasPrefix(c.rawBody, []byte(`{"expected_size":`)) && c.bodyHas("metadata")
}

// digested returns a body as gateways of both releases compare it.
func digested(body proto.Message) proto.Message {
	if m, ok := body.(*adminpb.CreateRoom); ok {
		return withoutEmptySettings(m)
	}
	return body
}

func withoutEmptySettings(m *adminpb.CreateRoom) *adminpb.CreateRoom {
	m = proto.CloneOf(m)
	if m.GetMetadata() == "" {
		m.Metadata = nil
	}
	if m.GetExpectedSize() == 0 {
		m.ExpectedSize = nil
	}
	return m
}
