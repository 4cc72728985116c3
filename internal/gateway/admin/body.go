package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const maxBody = 128 << 10

func (c *call) readBody() error {
	body, err := io.ReadAll(io.LimitReader(c.Body, maxBody+1))
	if len(body) > maxBody {
		return refusal(signalpb.Error_CODE_LIMIT, "the body may be %d bytes at most", maxBody)
	} else if err != nil {
		return refusal(signalpb.Error_CODE_INVALID, "the body could not be read: %v", err)
	}
	c.rawBody = bytes.TrimPrefix(body, []byte("\uFEFF"))
	return nil
}

// decode reads the body as JSON whatever its Content-Type, so that curl -d works.
func (c *call) decode(m proto.Message) error {
	if err := c.readBody(); err != nil {
		return err
	}
	c.body = m
	if err := protojson.Unmarshal(c.rawBody, m); err != nil {
		return refusal(signalpb.Error_CODE_INVALID, "the body is not the JSON that this call takes: %v", err)
	}
	return nil
}

// decodeNothing is for a call that takes no body. Whatever one says, such as which meeting is meant, would be ignored.
func (c *call) decodeNothing() error {
	if err := c.readBody(); err != nil {
		return err
	}
	if body := string(bytes.TrimSpace(c.rawBody)); body != "" && body != "null" && protojson.Unmarshal(c.rawBody, new(emptypb.Empty)) != nil {
		return refusal(signalpb.Error_CODE_INVALID, "%s %s takes no body", c.Method, c.target())
	}
	return nil
}

// decodeSettings is decode for a body in which a null is refused: an unset variable must not pass for a lock that was applied.
func (c *call) decodeSettings(m proto.Message) error {
	return cmp.Or(c.decode(m), refuseNulls(c.fields()))
}

// decodePatch is decodeSettings for a body that must set something.
func (c *call) decodePatch(m proto.Message) error {
	err := c.decodeSettings(m)
	if err == nil && len(c.fields()) == 0 {
		return refusal(signalpb.Error_CODE_INVALID, "the body changes nothing")
	}
	return err
}

func refuseNulls(fields map[string]any) error {
	for key, value := range fields {
		if value == nil {
			return refusal(signalpb.Error_CODE_INVALID, "%q is null: give it a value, or leave it out", key)
		}
		inner, _ := value.(map[string]any)
		if err := refuseNulls(inner); err != nil {
			return err
		}
	}
	return nil
}

// fields returns the decoded body as it was written.
func (c *call) fields() (fields map[string]any) {
	_ = json.Unmarshal(c.rawBody, &fields) // Decoding has reported any error.
	return fields
}

// bodyHas reports whether the decoded body has a key, even if its value is null.
func (c *call) bodyHas(key string) bool {
	_, has := c.fields()[key]
	return has
}
