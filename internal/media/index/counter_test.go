package index

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/pion/srtp/v3"
	"pgregory.net/rapid"
)

func TestRTCPThatIsNotEncryptedOpensIfItIsAuthentic(t *testing.T) {
	for profile, size := range map[srtp.ProtectionProfile]int{srtp.ProtectionProfileAeadAes128Gcm: KeysSize, srtp.ProtectionProfileAes128CmHmacSha1_80: CounterKeysSize} {
		keys := must(Parse(bytes.Repeat([]byte{7}, size)))
		client := must(srtp.CreateContext(keys.Bytes()[:keySize], keys.Bytes()[:size/2-keySize], profile, srtp.SRTCPNoEncryption()))
		report := []byte{0x81, 206, 0, 2, 0, 0, 0, 1, 0, 0, 0, 2}
		packet, receiver := must(client.EncryptRTCP(nil, report, nil)), NewReceiver(keys.Derive())
		for i := range 8 * len(packet) {
			forged := bytes.Clone(packet)
			forged[i/8] ^= 1 << (i % 8)
			if receiver.OpenRTCP(nil, forged) != nil {
				t.Fatalf("%v: it opens with bit %d flipped", profile, i)
			}
		}
		if got := receiver.OpenRTCP(nil, packet); !bytes.Equal(got, report) || receiver.OpenRTCP(nil, packet) != nil {
			t.Errorf("%v: it opens as %x, or twice", profile, got)
		}
	}
}

func TestCounterModeAgreesWithPion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := must(Parse(rapid.SliceOfN(rapid.Byte(), CounterKeysSize, CounterKeysSize).Draw(t, "keys")))
		at := rapid.Uint64Range(1<<16, 1<<17-1).Draw(t, "index")
		pion := func(s side) *srtp.Context {
			key, salt := keys.Bytes()[int(s)*keySize:][:keySize], keys.Bytes()[2*keySize+int(s)*counterSaltSize:][:counterSaltSize]
			context := must(srtp.CreateContext(key, salt, srtp.ProtectionProfileAes128CmHmacSha1_80))
			context.SetROC(0, 1)
			return context
		}
		ciphers, plain := keys.Derive(), drawRTP(t)
		binary.BigEndian.PutUint16(plain[2:], uint16(at))
		slot, receiver := &Slot{sender: &Sender{rtp: ciphers.send, rtcp: ciphers.sendRTCP}}, NewReceiver(ciphers)
		slot.streams[kindMedia] = Stream{slot: slot, ceiling: rtpLimit, known: at}
		slot.streams[kindRTCP] = Stream{kind: kindRTCP, window: startingAt(at), ceiling: rtcpLimit}

		if got, want := slot.Media().Seal(at, bytes.Clone(plain)), must(pion(serverSide).EncryptRTP(nil, plain, nil)); !bytes.Equal(got, want) {
			t.Fatalf("SRTP is %x, want %x", got, want)
		}
		if slot.Media().Seal(at, bytes.Clone(plain)) != nil {
			t.Fatal("an index was used twice")
		}
		report := append([]byte{0x80, 201, 0, 1, 0, 0, 0, 0}, plain...)
		if got, err := pion(serverSide).DecryptRTCP(nil, slot.SealRTCP(bytes.Clone(report)), nil); err != nil || !bytes.Equal(got, report) {
			t.Fatalf("SRTCP opens there as %x: %v", got, err)
		}

		media, control := must(pion(clientSide).EncryptRTP(nil, plain, nil)), must(pion(clientSide).EncryptRTCP(nil, report, nil))
		spoil := func(packet []byte) []byte {
			packet = bytes.Clone(packet[:rapid.IntRange(12, len(packet)).Draw(t, "length")])
			packet[rapid.IntRange(0, len(packet)-1).Draw(t, "byte")] ^= 1
			return packet
		}
		if _, _, ok := receiver.Open(nil, spoil(media), &Source{}); ok || receiver.OpenRTCP(nil, spoil(control)) != nil {
			t.Fatal("a forgery opens")
		}
		if got, index, _ := receiver.Open(nil, media, &Source{}); index != at || !bytes.Equal(got, plain[headerSize(plain):]) {
			t.Fatalf("SRTP opens as %x at %d", got, index)
		}
		if got := receiver.OpenRTCP(nil, control); !bytes.Equal(got, report) || receiver.OpenRTCP(nil, control) != nil {
			t.Fatalf("SRTCP opens as %x, or twice", got)
		}
	})
}
