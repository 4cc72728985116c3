package token

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// audience is how a token's "aud" names this service.
const audience = "lantern"

var (
	claimNames = []string{"sub", "aud", "exp", "nbf", "iat", "room", "name", "attributes", "editable_attributes", "grants", "move_to", "expected_size", "lantern_recorder"}
	grantNames = []string{"publish", "subscribe", "message", "microphone", "camera", "screen", "hidden", "wait", "moderate", "full_feed", "admin"}
)

// UnmarshalJSON reads only the claims whose names match exactly (RFC 7519, section 7.3), where encoding/json
// would take any case. Others are the app's own. A near miss is refused where to ignore it would allow more.
func (p *payload) UnmarshalJSON(data []byte) error {
	var claims, grants map[string]json.RawMessage
	if err := json.Unmarshal(data, &claims); err != nil {
		return err
	}
	_ = json.Unmarshal(claims["grants"], &grants) // The claim may be absent, and a wrong type is reported below.
	err := checkCase(grants, grantNames...)
	if err == nil && claims["room"] == nil {
		err = checkCase(claims, "room")
	}
	if err != nil {
		return err
	}
	maps.DeleteFunc(claims, func(name string, _ json.RawMessage) bool { return !slices.Contains(claimNames, name) })
	known, err := json.Marshal(claims)
	if err != nil {
		return err
	}
	type fields payload // It lacks this method.
	return json.Unmarshal(known, (*fields)(p))
}

func checkCase(object map[string]json.RawMessage, names ...string) error {
	for given := range object {
		for _, name := range names {
			if given != name && strings.EqualFold(given, name) {
				return fmt.Errorf("%q must be written %q", given, name)
			}
		}
	}
	return nil
}
