package admin

import (
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// inQuery stands in a path for a name that the query gives. Proxies pass a query on as
// it is, while some decode a path, in which a name could then read as another route.
const inQuery = "-"

// wildcards has the name that follows each collection in a path.
var wildcards = map[string]string{"rooms": "room", "participants": "identity", "removals": "identity", "guests": "identity", "workers": "worker", "recordings": "recording", "dispatches": "dispatch"}

// Path returns a route from its segments, in which collections and names alternate.
// A name that a proxy could misread goes in the query.
func Path(segments ...string) string { return PathWith(url.Values{}, segments...) }

// PathWith is Path with further parameters, to which it may add.
func PathWith(query url.Values, segments ...string) string {
	escaped := []string{"/v1"}
	for i, segment := range segments {
		if i%2 == 1 && fragile(segment) {
			query.Set(wildcards[segments[i-1]], segment)
			segment = inQuery
		}
		escaped = append(escaped, url.PathEscape(segment))
	}
	path := strings.Join(escaped, "/")
	if len(query) > 0 {
		path += "?" + query.Encode()
	}
	return path
}

func fragile(name string) bool {
	return strings.Trim(name, ".") == "" || strings.ContainsAny(name, `/\%?#;`) || strings.ContainsFunc(name, unicode.IsControl)
}

// resolveNames reads the query, and puts its names in their places in the path. An
// empty or unknown parameter is refused, since leaving one out usually means more.
func (c *call) resolveNames() (err error) {
	if c.query, err = url.ParseQuery(c.URL.RawQuery); err != nil {
		return refusal(signalpb.Error_CODE_INVALID, "the query is malformed: %v", err)
	}
	if !utf8.ValidString(c.URL.Path) {
		return refusal(signalpb.Error_CODE_INVALID, "the path %q is not UTF-8 text", c.URL.Path)
	}
	for key, values := range c.query {
		switch {
		case !utf8.ValidString(values[0]):
			return refusal(signalpb.Error_CODE_INVALID, "the parameter %q is not UTF-8 text", key)
		case len(values) > 1 || values[0] == "":
			return refusal(signalpb.Error_CODE_INVALID, "the parameter %q needs one value that is not empty", key)
		case key == c.route.option && key != "":
		case c.PathValue(key) == "":
			return refusal(signalpb.Error_CODE_INVALID, "%s %s takes no parameter %q", c.Method, c.target(), key)
		case c.PathValue(key) != inQuery:
			return refusal(signalpb.Error_CODE_INVALID, "with the parameter %q, the path must have %q in that name's place", key, inQuery)
		default:
			c.SetPathValue(key, values[0])
		}
	}
	return nil
}

// target is the call's path with its names filled in, wherever they were given.
func (c *call) target() string {
	segments := strings.Split(strings.TrimPrefix(c.Pattern, c.Method+" "), "/")
	for i, segment := range segments {
		if wildcard, ok := strings.CutPrefix(segment, "{"); ok {
			segments[i] = c.PathValue(strings.TrimSuffix(wildcard, "}"))
		}
	}
	return strings.Join(segments, "/")
}
