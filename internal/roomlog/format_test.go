package roomlog

import (
	"math"
	"reflect"
	"testing"
)

// Disks hold headers like these, so they must never be regenerated. Each string is one number.
func TestAHeadersBytes(t *testing.T) {
	const (
		now  = 1 << 28
		time = "\x80\x80\x80\x80\x01"
		ones = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"
		// versioned has the format, the cluster version, and no seal or list.
		versioned = "\x05\x06\x00\x00\x00\x00"
		version5  = "\x05\x05\x00\x00\x00\x00"
		version4  = "\x05\x04\x00\x00\x00\x00"
		noReserve = "\x00\x00"
		start     = "\x01" + "\x02" + time + "\x03" + "\x04"
	)
	plain := func(change func(*Header)) Header {
		h := Header{Era: 2, Time: now, Floor: 3, Shard: 4, Shards: 5}
		change(&h)
		return h
	}
	for name, c := range map[string]struct {
		Header
		stored string
	}{
		"as released":     {plain(func(h *Header) { h.Draining = []Drain{{ID: 6}, {ID: 7}} }), start + "\x05" + "\x02\x06\x00\x07\x00"},
		"a fresh refusal": {plain(func(h *Header) { h.Refused = now }), start + "\x85\x80\x80\x80\x10" + "\x00"},
		"a notice":        {plain(func(h *Header) { h.NoticeOwed = true }), start + "\x85\x80\x80\x80\x80\x80\x80\x80\x10" + "\x00"},
	} {
		for version, stored := range map[uint32]string{4: version4 + c.stored, 5: version5 + c.stored + noReserve, 6: versioned + c.stored + noReserve} {
			c.version, c.Reserve = version, map[uint32]Reserve{5: {CrowdedUntil: now}, 6: {CrowdedUntil: now}}[version]
			r := &reader{data: []byte(stored)}
			if got, _, err := readHeader(r); err != nil || r.left() > 0 || !reflect.DeepEqual(got, c.Header) {
				t.Errorf("%s of version %d is read as %+v: %v", name, version, got, err)
			}
			// An earlier version rises to the last release's.
			if got := string(c.appendTo(nil, plainFormat)); got != versioned+c.stored+noReserve {
				t.Errorf("%s of version %d is written as %q", name, version, got)
			}
		}
	}
	// Earlier builds wrote no version, and kept other things in the upper bits.
	for stored, want := range map[string]Header{
		start + "\x05" + "\x02\x06\x07":                                                            plain(func(h *Header) { h.Draining = []Drain{{ID: 6}, {ID: 7}} }),
		start + "\x85\x80\x80\x80\x80\x80\x80\x80\x10" + "\x00":                                    plain(func(h *Header) { h.NoticeOwed = true }),
		"\x01" + "\x82\x80\x80\x80\x60" + time + "\x03" + "\x84\x80\x80\x80\x70" + "\x05" + "\x00": plain(func(*Header) {}),
		"\x01" + ones + time + ones + ones + "\xff\xff\xff\xff\x8f\xe0\xe1\xc9\x23" + "\x00": {
			Era: math.MaxUint32, Time: now, Floor: math.MaxUint64, Shard: math.MaxUint32, Shards: math.MaxUint32, Refused: now - refusalMemory + 1,
		},
	} {
		if got, _, err := readHeader(&reader{data: []byte(stored)}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is read as %+v: %v", stored, got, err)
		}
	}
	old := plain(func(h *Header) { h.Refused = now - refusalMemory })
	if got := string(old.appendTo([]byte{}, plainFormat)); got != versioned+start+"\x05"+"\x00"+noReserve {
		t.Errorf("a refusal that is too old is written as %q", got)
	}
}

func TestTheBytesOfARoomsTraits(t *testing.T) {
	for stored, traits := range map[string]Traits{
		"\x01" + "\x02" + "\x03":                 {Participants: 1, Version: 2, Expected: 3},
		"\x81\x80\x80\x80\x10" + "\x02" + "\x03": {Participants: 1, Version: 2, Expected: 3, Ended: true},
		"\xff\xff\xff\xff\x0f" + "\x00" + "\x00": {Participants: math.MaxUint32},
	} {
		if written, read := string(traits.appendTo(nil)), readTraits(&reader{data: []byte(stored)}); written != stored || read != traits {
			t.Errorf("%+v is written as %q, and read as %+v", traits, written, read)
		}
	}
}
