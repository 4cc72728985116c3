package recorder

import (
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
)

func streamHosts(t *testing.T, list string) StreamHosts {
	t.Helper()
	hosts, err := ParseStreamHosts(strings.Split(list, ","))
	if err != nil {
		t.Fatal(err)
	}
	return hosts
}

func TestAStreamGoesOnlyWhereTheOperatorAllows(t *testing.T) {
	hosts := streamHosts(t, "*.Example.com, tv ,192.0.2.*,198.*,[2001:DB8:0::1],none,")
	for server, allowed := range map[string]bool{
		"Live.Example.com:443": true, "live.example.com.": true, "tv": true, "ada:secret@tv": true, "192.0.2.7": true, "198.51.100.1": true, "[2001:db8::1]:1935": true,
		"example.com.other": false, "tv@other": false, "other/a.example.com": false, "none": false, "192.0.2.other": false,
		"127.0.0.1:23950:a.example.com:1935": false, strings.Repeat("0", 246) + "177.0.0.1.example.com": false,
	} {
		if _, err := hosts.destination("rtmp://"+server+"/app/key", ffmpeg.Libraries{}); (err == nil) != allowed {
			t.Errorf("%s gets %v", server, err)
		}
	}
}

func TestTheDefaultAllowsEveryServer(t *testing.T) {
	for _, server := range []string{"tv.example.com", "192.0.2.7", "[2001:db8::1]"} {
		if _, err := streamHosts(t, "*").destination("rtmp://"+server+"/app/key", ffmpeg.Libraries{}); err != nil {
			t.Errorf("%s gets %v", server, err)
		}
	}
}

func TestLibrtmpIsGivenNoCredentials(t *testing.T) {
	if _, err := streamHosts(t, "tv").destination("rtmp://127.0.0.1:23950@tv/app/key", ffmpeg.Libraries{RTMP: true}); err == nil {
		t.Error("the stream is allowed")
	}
}

func TestAPatternThatMatchesNoHostIsRefused(t *testing.T) {
	for _, pattern := range []string{"tv.example.com:1935", "rtmp://tv.example.com", "tv.example.com/live", "a b", "192.0.2.0/24", "[tv"} {
		if _, err := ParseStreamHosts([]string{pattern}); err == nil {
			t.Errorf("%q is taken", pattern)
		}
	}
}
