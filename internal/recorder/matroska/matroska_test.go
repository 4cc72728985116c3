package matroska

import (
	"bytes"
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
		w := NewWriter(0)
		for _, a := range arrivals {
			frame := &client.Frame{Origin: client.Origin{SSRC: a.ssrc}, Timestamp: a.number * 960, Data: []byte("word " + a.word)}
			w.Write(frame, time.Duration(a.ms)*time.Millisecond)
		}
		written, _ := w.Flush()
		if got := strings.Join(regexp.MustCompile(`word .`).FindAllString(string(written), -1), ", "); got != "word a, word b, word c, word d" {
			t.Errorf("when %s, the file has %s", name, got)
		}
	}
}

func TestAShortParameterSetDoesNotStopTheRecorder(t *testing.T) {
	if got := decoderConfiguration([]byte{0, 0, 0, 1, 0x67, 0, 0, 0, 1, 0, 0, 0, 1, 0x68}); !bytes.HasSuffix(got, []byte{0, 1, 0x67, 1, 0, 1, 0x68}) {
		t.Errorf("got %x", got)
	}
}

func FuzzAnyKeyframeGivesAHeaderThatCanBeFinished(f *testing.F) {
	f.Add(uint8(signalpb.Codec_CODEC_H264), []byte{0, 0, 0, 1, 0x67, 1, 2, 3, 0, 0, 0, 1, 0x68, 0, 0, 0, 1, 0x65})
	f.Add(uint8(signalpb.Codec_CODEC_AV1), []byte{0x0e, 0, 4, 0, 0, 0, 0x28})
	f.Fuzz(func(t *testing.T, codec uint8, data []byte) {
		frame := &client.Frame{Origin: client.Origin{Video: true, Codec: signalpb.Codec(codec)}, Keyframe: true, Data: data}
		if _, err := WithDuration(Header(&signalpb.Track{Layers: []*signalpb.Layer{{}}}, frame, time.Now()), time.Hour); err != nil {
			t.Fatal(err)
		}
		w := NewWriter(time.Second)
		w.Write(frame, -time.Hour)
		if clusters, last := w.Flush(); len(clusters) == 0 || last != time.Second {
			t.Fatalf("got %d bytes, which end at %v", len(clusters), last)
		}
	})
}
