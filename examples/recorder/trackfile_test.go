package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestEachFrameOfSpeechIsWrittenOnceAndInOrder(t *testing.T) {
	type arrival struct {
		word             string
		ssrc, number, ms uint32
	}
	for name, arrivals := range map[string][]arrival{
		"the clock is set back": {{"a", 1, 0, 50}, {"b", 1, 1, 70}, {"c", 1, 2, 40}, {"d", 1, 3, 60}},
		"one is overtaken":      {{"a", 1, 0, 0}, {"c", 1, 2, 40}, {"d", 1, 3, 60}, {"b", 1, 1, 20}},
		"two slots carry it":    {{"a", 1, 0, 0}, {"b", 1, 1, 20}, {"b", 2, 1, 20}, {"c", 2, 2, 40}, {"c", 1, 2, 40}, {"d", 2, 3, 60}},
	} {
		path := filepath.Join(t.TempDir(), "speech.mkv")
		file, err := createTrackFile(path, &signalpb.Track{Id: 1}, &client.Frame{}, time.Now())
		check(t, err)
		for _, a := range arrivals {
			frame := &client.Frame{Origin: client.Origin{SSRC: a.ssrc}, Timestamp: a.number * 960, Data: []byte("word " + a.word)}
			check(t, file.write(frame, time.Duration(a.ms)*time.Millisecond))
		}
		check(t, file.close())
		written, err := os.ReadFile(path)
		check(t, err)
		if got := strings.Join(regexp.MustCompile(`word .`).FindAllString(string(written), -1), ", "); got != "word a, word b, word c, word d" {
			t.Errorf("when %s, the file has %s", name, got)
		}
	}
}
