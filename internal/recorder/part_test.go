package recorder

import "testing"

func TestAStreamGoesOnlyWhereTheOperatorAllows(t *testing.T) {
	cfg := Config{StreamHosts: []string{"*.example.com", "tv"}}
	for url, allowed := range map[string]bool{
		"rtmps://Live.Example.com:443/app/key": true, "rtmp://tv/app/key": true,
		"rtmp://example.com.other/app/key": false, "rtmp://tv@other/app/key": false, "rtmp://other/a.example.com": false,
	} {
		if err := cfg.checkStreamHost(url); (err == nil) != allowed {
			t.Errorf("%s gets %v", url, err)
		}
	}
}
