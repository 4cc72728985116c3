package sframe

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

// vectors calls check with each line of a kind in the file of test vectors, which the browser SDK's tests read too.
func vectors(t *testing.T, kind string, check func(line string)) {
	text, err := os.ReadFile("testdata/vectors.txt")
	if err != nil || !bytes.Contains(text, []byte("\n"+kind+" ")) {
		t.Fatalf("no vectors of the kind %s: %v", kind, err)
	}
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, kind+" "); ok {
			check(rest)
		}
	}
}

func TestTheHeadersOfRFC9605(t *testing.T) {
	vectors(t, "header", func(line string) {
		var want header
		var encoded []byte
		must(fmt.Sscanf(line, "%x %x %x", &want.kid, &want.counter, &encoded))
		if got, size := parseHeader(encoded); got != want || size != len(encoded) || !bytes.Equal(want.append(nil), encoded) {
			t.Errorf("%x is read as %x, and %x is written as %x", encoded, got, want, want.append(nil))
		}
		if _, size := parseHeader(encoded[:len(encoded)-1]); size != 0 {
			t.Errorf("%x is taken without its last byte", encoded)
		}
	})
}

func TestTheCiphertextOfRFC9605(t *testing.T) {
	vectors(t, "ciphertext", func(line string) {
		var h header
		var key, metadata, plaintext, ciphertext []byte
		must(fmt.Sscanf(line, "%x %x %x %x %x %x", &h.kid, &h.counter, &key, &metadata, &plaintext, &ciphertext))
		c := newContext(key, h.kid)
		if got := c.seal(nil, h.counter, metadata, plaintext); !bytes.Equal(got, ciphertext) {
			t.Errorf("sealed as %x", got)
		}
		if got, err := c.open(nil, metadata, ciphertext); !bytes.Equal(got, plaintext) {
			t.Errorf("opened as %x: %v", got, err)
		}
	})
}

func keysOf(fills ...byte) *Keys {
	var keys [][]byte
	for _, fill := range fills {
		keys = append(keys, bytes.Repeat([]byte{fill}, KeySize))
	}
	return must(NewKeys(keys))
}

func TestAFrameOpensOnlyWholeAndUnderItsKey(t *testing.T) {
	vectors(t, "frame", func(line string) {
		var codec string
		var frame, sealed []byte
		must(fmt.Sscanf(line, "%s %x %x", &codec, &frame, &sealed))
		var r Receiver
		keys, video := keysOf(2, 1), codec == "vp8"
		if got, _ := r.Open(nil, keys, sealed, video); !bytes.Equal(got, frame) {
			t.Errorf("%x opens as %x", sealed, got)
		}
		for bit := range 8 * len(sealed) {
			changed := bytes.Clone(sealed)
			changed[bit/8] ^= 1 << (bit % 8)
			if _, ok := r.Open(nil, keys, changed, video); ok {
				t.Errorf("%x opens with bit %d changed", sealed, bit)
			}
		}
		r.Open(nil, keys, sealed, video)
		if _, ok := r.Open(nil, keysOf(2), sealed, video); ok {
			t.Errorf("%x opens after its key has been dropped", sealed)
		}
	})
}

func TestSendersThatShareAKeyShareNoNonce(t *testing.T) {
	used, frame := map[header]bool{}, []byte{0x78, 1, 2, 3}
	for range 1000 {
		var s Sender
		// A key that comes back must not bring its counters back.
		for _, keys := range []*Keys{keysOf(1), keysOf(2, 1), keysOf(1)} {
			for range 3 {
				h, _ := parseHeader(s.Seal(nil, keys, frame, false)[1:])
				if used[h] {
					t.Fatalf("%x is used twice", h)
				}
				used[h] = true
			}
		}
	}
}

func TestBadKeysAreRefused(t *testing.T) {
	good := bytes.Repeat([]byte{1}, KeySize)
	for _, keys := range [][][]byte{{}, {nil}, {good, []byte("a password")}, {make([]byte, KeySize)}} {
		if _, err := NewKeys(keys); err == nil {
			t.Errorf("%x are taken", keys)
		}
	}
}

func FuzzFrames(f *testing.F) {
	keys := keysOf(1)
	authentic := new(Sender).Seal(nil, keys, []byte("1 frame"), true)
	f.Add(authentic[:len(authentic)-1], true)
	f.Add([]byte{0xff, 3, 0xff}, false)
	f.Fuzz(func(t *testing.T, data []byte, video bool) {
		var r Receiver
		if opened, ok := r.Open(nil, keys, data, video); ok && string(opened) != "1 frame" {
			t.Fatalf("%x opens as %x", data, opened)
		}
		if !Encryptable(data, video) {
			return
		}
		if opened, _ := r.Open(nil, keys, new(Sender).Seal(nil, keys, data, video), video); !bytes.Equal(opened, data) {
			t.Fatalf("%x comes back as %x", data, opened)
		}
	})
}

func BenchmarkFrames(b *testing.B) {
	for _, size := range []int{80, 6000} {
		keys, frame, s, r := keysOf(1), make([]byte, size), new(Sender), new(Receiver)
		sealed := s.Seal(nil, keys, frame, true)
		b.Run(fmt.Sprint("seal/", size), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				sealed = s.Seal(sealed[:0], keys, frame, true)
			}
		})
		b.Run(fmt.Sprint("open/", size), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				frame, _ = r.Open(frame[:0], keys, sealed, true)
			}
		})
	}
}
