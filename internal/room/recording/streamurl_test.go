package recording

import (
	"strings"
	"testing"
)

func TestAStreamsURLIsBuiltFromItsCheckedParts(t *testing.T) {
	for text, want := range map[string]string{
		"rtmp://tv/app/key":                          "rtmp://tv/app/key",
		"rtmps://Live.Example.com:0443/App/Key?a=%b": "rtmps://live.example.com:443/App/Key?a=%b",
		"rtmp://ada:p@ss@media_1.example./app/a@b:1": "rtmp://ada:p@ss@media_1.example./app/a@b:1",
		"rtmp://[0:0::1]:1935/app/key":               "rtmp://[::1]:1935/app/key",
		"rtmp://[::ffff:127.0.0.1]/app/key":          "rtmp://127.0.0.1/app/key",
	} {
		if u, err := ParseStreamURL(text); err != nil || u.WithSecrets() != want {
			t.Errorf("%s becomes %+v, with the error %v", text, u, err)
		}
	}
}

func TestAStreamsURLIsRefusedIfParsersCouldDisagreeAboutIt(t *testing.T) {
	for _, server := range []string{
		"", "127.0.0.1:23950:a.example.com:1935", strings.Repeat("0", 246) + "177.0.0.1.example.com", strings.Repeat("a.", 127) + "example.com",
		"127.0.0.1?.example.com", "127.0.0.1#@example.com", `127.0.0.1\@example.com`, "127.0.0.1%00.example.com", "[::1].example.com", "[::1%25lo]", "[tv]",
		"tv:", "tv:0", "tv:65536", "tv:-1", "a..example.com", "0x7f.1", "2130706433", "0177.0.0.1", "127.0.0.1.", "tv\n", "t v", "\u212a.example.com",
	} {
		if u, err := ParseStreamURL("rtmp://" + server + "/app/key"); err == nil {
			t.Errorf("%q is taken for %s", server, u.Host())
		}
	}
	for _, text := range []string{"/tmp/film.flv", "http://tv/app", "rtmp://tv", "rtmp://tv/", "rtmp://tv/app/key socks=tv", "rtmp://tv/app\n", "rtmp://tv/" + strings.Repeat("k", maxStreamURL)} {
		if _, err := ParseStreamURL(text); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}

func TestNoPartOfAStreamsKeyIsQuoted(t *testing.T) {
	const url = "rtmps://user:passw0rd@tv.example.com:443/live/live_12%2Bab?token=t0ken"
	u, err := ParseStreamURL(url)
	if err != nil {
		t.Fatal(err)
	}
	got := u.Redact(url + ": I/O error; no stream live_12+ab for passw0rd and t0ken at tv.example.com")
	if want := "rtmps://tv.example.com:443/***: I/O error; no stream *** for *** and *** at tv.example.com"; got != want {
		t.Errorf("got %q", got)
	}
}
