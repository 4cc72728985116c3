package recording

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	maxStreamURL = 1024
	// maxHostName is the limit of DNS. ffmpeg cuts a name that is much longer, and then connects to what is left.
	maxHostName = 253
)

var (
	// The parts are the scheme, the credentials, the host, the port and the path. librtmp would take what follows a space for options.
	streamURLForm = regexp.MustCompile(`^(rtmps?)://([-\w.~%!$&'()*+,;=:@]*@)?(\[[0-9A-Fa-f:.]+\]|[-\w.]+)(?::([0-9]{1,5}))?(/[!-~]+)$`)
	hostNameForm  = regexp.MustCompile(`^([-\w]{1,63}\.)*[-\w]{1,63}\.?$`)
	// A resolver takes a name that ends in a number for an address, such as 0x7f.1 or 2130706433.
	endsInNumber = regexp.MustCompile(`(^|\.)([0-9]+|0x[0-9a-f]*)\.?$`)

	// errStreamURL does not quote the URL, which holds a key.
	errStreamURL = fmt.Errorf("the url must be like rtmp://HOST/APP/KEY or rtmps://HOST:PORT/APP/KEY, in at most %d ASCII characters with no space, "+
		"where HOST is a DNS name or an IP address", maxStreamURL)
)

// StreamURL is where a stream goes. Parsers disagree about the host of an odd URL, so it keeps only checked parts.
type StreamURL struct {
	scheme, host, path string
	// credentials end in "@", unless they are empty.
	credentials string
	// port is 0 for the scheme's own.
	port uint16
}

// ParseStreamURL reads an rtmp or rtmps URL.
func ParseStreamURL(text string) (*StreamURL, error) {
	if len(text) > maxStreamURL {
		return nil, errStreamURL
	}
	parts := streamURLForm.FindStringSubmatch(text)
	if parts == nil {
		return nil, errStreamURL
	}
	host, ok := ParseHost(parts[3])
	if !ok {
		return nil, errStreamURL
	}
	u := &StreamURL{scheme: parts[1], credentials: parts[2], host: host, path: parts[5]}
	if parts[4] != "" {
		port, err := strconv.ParseUint(parts[4], 10, 16)
		if err != nil || port == 0 {
			return nil, errStreamURL
		}
		u.port = uint16(port)
	}
	return u, nil
}

// ParseHost returns the usual spelling of a DNS name or of an IP address, which may be in brackets. It reports false for any other text.
func ParseHost(text string) (string, bool) {
	if address, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(text, "["), "]")); err == nil {
		return address.Unmap().String(), address.Zone() == ""
	}
	name := strings.ToLower(text)
	return name, len(name) <= maxHostName && hostNameForm.MatchString(text) && !endsInNumber.MatchString(name)
}

// Host returns the server's name or address, as ParseHost spells it.
func (u *StreamURL) Host() string { return u.host }

// TLS reports whether the scheme is rtmps.
func (u *StreamURL) TLS() bool { return u.scheme == "rtmps" }

// HasCredentials reports whether anything stands before the host.
func (u *StreamURL) HasCredentials() bool { return u.credentials != "" }

// WithSecrets returns the whole URL, built from its parts.
func (u *StreamURL) WithSecrets() string {
	return u.scheme + "://" + u.credentials + u.hostAndPort() + u.path
}

func (u *StreamURL) hostAndPort() string {
	host := u.host
	if strings.Contains(host, ":") {
		host = "[" + host + "]"
	}
	if u.port == 0 {
		return host
	}
	return fmt.Sprintf("%s:%d", host, u.port)
}

// Redact takes the URL's credentials and path out of a text. ffmpeg quotes the whole URL, and a server may quote the key.
func (u *StreamURL) Redact(text string) string {
	const shortestSecret, hidden = 4, "***"
	text = strings.ReplaceAll(text, u.WithSecrets(), u.scheme+"://"+u.hostAndPort()+"/"+hidden)
	words := strings.FieldsFunc(u.credentials+u.path, func(r rune) bool { return strings.ContainsRune(":/@?&=#", r) })
	slices.SortFunc(words, func(a, b string) int { return len(b) - len(a) }) // A key may begin with the name of its app.
	for _, word := range words {
		if decoded, _ := url.QueryUnescape(word); len(word) >= shortestSecret {
			text = strings.NewReplacer(word, hidden, cmp.Or(decoded, word), hidden).Replace(text)
		}
	}
	return text
}
