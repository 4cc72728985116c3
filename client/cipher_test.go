package client

import (
	"bytes"
	"testing"
)

func TestAPacketThatTheSocketOpenedIsTakenOnlyUnderTheExpectedIndex(t *testing.T) {
	packet := []byte{0x80, 96, 0, 7, 0, 0, 0, 0, 0, 0, 0, 1, 'a'}
	for index, taken := range map[uint64]bool{7: true, 7 + 1<<16: false} {
		plain, err := new(cipher).open(packet, 1, 7, func([]byte) (uint64, bool) { return index, true })
		if (err == nil && bytes.Equal(plain, packet)) != taken {
			t.Errorf("under index %d it gave %v, %v", index, plain, err)
		}
	}
}
