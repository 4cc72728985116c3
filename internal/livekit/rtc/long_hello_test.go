package rtc

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// Bug 4102. A hello's bytes are bounded, but what they decode to is not.
func TestASmallHelloDoesNotUnpackToAHugeNumberOfTracks(t *testing.T) {
	knownbug.Expect(t, "was unpacked to")
	const tracks = 100_000
	one, err := proto.Marshal(&livekitpb.Hello{Tracks: []*livekitpb.AddTrack{{}}})
	if err != nil {
		t.Fatal(err)
	}
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err = zipper.Write(bytes.Repeat(one, tracks))
	if err = errors.Join(err, zipper.Close()); err != nil {
		t.Fatal(err)
	}
	packed, err := proto.Marshal(&livekitpb.PackedHello{Gzip: true, Hello: zipped.Bytes()})
	if err != nil {
		t.Fatal(err)
	}
	request := base64.URLEncoding.EncodeToString(packed)
	if hello, _ := unpackHello(request); len(hello.GetTracks()) == tracks {
		t.Errorf("a request of %d bytes was unpacked to %d tracks", len(request), tracks)
	}
}
