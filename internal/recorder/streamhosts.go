package recorder

import (
	"errors"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/room/recording"
)

// StreamHosts has the patterns of the servers that streams may go to. Its zero value allows none.
type StreamHosts struct{ patterns []string }

// ParseStreamHosts reads an operator's list. Each item is a host, in which "*" stands for any text, or the word "none".
func ParseStreamHosts(items []string) (StreamHosts, error) {
	var hosts StreamHosts
	for _, item := range items {
		pattern := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(item)), ".")
		if pattern == "" || pattern == "none" {
			continue
		}
		example, ok := exampleOf(pattern)
		if !ok {
			return StreamHosts{}, fmt.Errorf("%q matches no host: give a name such as *.example.com or an IP address, with no scheme or port", item)
		}
		if !strings.Contains(pattern, "*") {
			pattern = example
		}
		hosts.patterns = append(hosts.patterns, pattern)
	}
	return hosts, nil
}

// exampleOf returns a host that a pattern matches, if there is any.
func exampleOf(pattern string) (string, bool) {
	if !isForAddresses(pattern) {
		return recording.ParseHost(strings.ReplaceAll(pattern, "*", "a"))
	}
	const dotsInAddress = 3
	lacking := strings.Repeat(".1", max(dotsInAddress-strings.Count(pattern, "."), 0))
	return recording.ParseHost(strings.ReplaceAll(strings.Replace(pattern, "*", "1"+lacking, 1), "*", "1"))
}

// isForAddresses reports whether a pattern is like 10.0.0.*, which must not match the name 10.0.0.example.com.
func isForAddresses(pattern string) bool {
	return strings.Trim(pattern, "0123456789.*") == "" && strings.ContainsAny(pattern, "0123456789")
}

func (h StreamHosts) allow(host string) bool {
	_, err := netip.ParseAddr(host)
	isAddress := err == nil
	return slices.ContainsFunc(h.patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, strings.TrimSuffix(host, "."))
		return matches && (isAddress || !isForAddresses(pattern))
	})
}

// destination returns where a stream is to go, if the operator allows that.
func (h StreamHosts) destination(streamURL string, libraries ffmpeg.Libraries) (*recording.StreamURL, error) {
	if streamURL == "" {
		return nil, errors.New("the stream's URL was sealed under a key that the gateways no longer have: start the stream again")
	}
	u, err := recording.ParseStreamURL(streamURL)
	switch {
	case err != nil:
		return nil, err
	case !h.allow(u.Host()):
		return nil, fmt.Errorf("the recorder's --stream-hosts does not allow %s", u.Host())
	case u.HasCredentials() && libraries.RTMP:
		return nil, errors.New("the recorder's ffmpeg was built with librtmp, which would take the URL's user for its host")
	}
	return u, nil
}
