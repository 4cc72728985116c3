package red

import (
	"bytes"
	"testing"
)

const opus = 111

// Each block header is for type 111: 0xef, 14 bits of offset and 10 of size.
var payloads = map[string]struct {
	payload, previous, primary string
	ok                         bool
}{
	"primary alone":     {"\x6fnow", "", "now", true},
	"one block":         {"\xef\x0f\x00\x03\x6foldnow", "old", "now", true},
	"two blocks":        {"\xef\x1e\x00\x05\xef\x0f\x00\x03\x6folderoldnow", "old", "now", true},
	"an empty block":    {"\xef\x0f\x00\x00\x6fnow", "", "now", true},
	"an empty primary":  {"\xef\x0f\x00\x03\x6fold", "old", "", true},
	"no offset":         {"\xef\x00\x00\x03\x6foldnow", "", "now", true},
	"nothing":           {payload: ""},
	"a cut header":      {payload: "\xef\x0f\x00"},
	"no last header":    {payload: "\xef\x0f\x00\x00"},
	"a cut block":       {payload: "\xef\x0f\x00\x04\x6fold"},
	"a foreign block":   {payload: "\x80\x0f\x00\x03\x6foldnow"},
	"a foreign primary": {payload: "\x00now"},
}

func TestParse(t *testing.T) {
	for name, want := range payloads {
		previous, primary, ok := Parse([]byte(want.payload), opus, 10)
		if ok != want.ok || string(previous.Data) != want.previous || string(primary.Data) != want.primary {
			t.Errorf("%s: got %q and %q, %v", name, previous.Data, primary.Data, ok)
		}
		if want.previous != "" && (previous.Timestamp != 1<<32-950 || primary.Timestamp != 10) {
			t.Errorf("%s: the timestamps are %d and %d", name, previous.Timestamp, primary.Timestamp)
		}
	}
}

func TestFits(t *testing.T) {
	for _, c := range []struct {
		ticks             int32
		previous, primary int
		want              bool
	}{
		{960, 80, 80, true}, {maxTicks, maxSize, 72, true},
		{maxTicks + 1, 80, 80, false}, {0, 80, 80, false}, {-960, 80, 80, false},
		{960, 0, 80, false}, {960, maxSize + 1, 1, false}, {960, maxSize, 73, false},
	} {
		if Fits(Frame{0, make([]byte, c.previous)}, Frame{uint32(c.ticks), make([]byte, c.primary)}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

// Whatever parses is written so that it parses the same, and ends as it came.
func FuzzParse(f *testing.F) {
	for _, c := range payloads {
		f.Add([]byte(c.payload), uint32(10))
	}
	f.Fuzz(func(t *testing.T, payload []byte, timestamp uint32) {
		previous, primary, ok := Parse(payload, opus, timestamp)
		if !bytes.HasSuffix(payload, append(bytes.Clone(previous.Data), primary.Data...)) {
			t.Fatalf("%q and %q are not the payload's end", previous.Data, primary.Data)
		}
		if late, back := ParseLate(payload, opus, timestamp); back > 0 && (!ok || !bytes.HasSuffix(payload, late.Data)) {
			t.Fatalf("the late frame %q is not the payload's end", late.Data)
		}
		if !ok || !Fits(previous, primary) {
			return
		}
		first, second, ok := Parse(Append(nil, opus, previous, primary), opus, timestamp)
		if !ok || first.Timestamp != previous.Timestamp || !bytes.Equal(first.Data, previous.Data) || !bytes.Equal(second.Data, primary.Data) {
			t.Errorf("%v and %v came back as %v and %v", previous, primary, first, second)
		}
	})
}
