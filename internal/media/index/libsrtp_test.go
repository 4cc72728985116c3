//go:build libsrtp

package index

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// startLibsrtp runs the library that browsers use, in a process of its own so
// that the module needs no cgo.
func startLibsrtp(t *testing.T) func(command string, data []byte) []byte {
	program := filepath.Join(t.TempDir(), "libsrtp")
	if out, err := exec.Command("cc", "-o", program, "testdata/libsrtp.c", "-lsrtp2").CombinedOutput(); err != nil {
		t.Fatalf("this needs a C compiler and libsrtp2-dev: %v\n%s", err, out)
	}
	cmd := exec.Command(program)
	in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = in.Close()
		_ = cmd.Wait()
	})
	return func(command string, data []byte) []byte {
		must(fmt.Fprintf(in, "%s %x\n", command, data))
		return must(hex.DecodeString(strings.TrimSpace(must(out.ReadString('\n')))))
	}
}

func master(keys *Keys, s side) []byte {
	return slices.Concat(keys[int(s)*keySize:][:keySize], keys[2*keySize+int(s)*saltSize:][:saltSize])
}

func TestLibsrtpFollowsEveryHistory(t *testing.T) {
	libsrtp := startLibsrtp(t)
	checkHistories(t, func(keys *Keys) stock {
		libsrtp("receive", master(keys, serverSide))
		return func(rtcp bool, packet []byte) []byte {
			if rtcp {
				return libsrtp("open-rtcp", packet)
			}
			return libsrtp("open", packet)
		}
	})
}

func TestLibsrtpSealsTheSameBytes(t *testing.T) {
	libsrtp := startLibsrtp(t)
	rapid.Check(t, func(t *rapid.T) {
		// Both directions have one key, so that what libsrtp seals can go either way.
		keys := drawKeys(t)
		copy(keys[keySize:2*keySize], keys[:keySize])
		copy(keys[2*keySize+saltSize:], keys[2*keySize:])
		libsrtp("send", master(keys, serverSide))
		settings := DefaultSettings()
		settings.FirstIndex = 1 // Where libsrtp starts SRTCP.
		sender, _ := begun(keys, settings)
		slot, receiver, source := sender.Slot(FirstVideo), NewReceiver(keys.Derive()), Source{}
		slot.ChangeSSRC()
		control := sender.Slot(ControlSlot)
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]uint64{0, 1, 20_000, reach - 2}), 8, 30).Draw(t, "steps") {
			index, plain := slot.Media().Next()+step, drawRTP(t)
			binary.BigEndian.PutUint16(plain[2:], uint16(index))
			binary.BigEndian.PutUint32(plain[8:], slot.SSRC())
			want := libsrtp("seal", plain)
			if got := slot.Media().Seal(index, slices.Clone(plain)); got == nil || !bytes.Equal(got, want) {
				t.Fatalf("index %d is sealed as %x, and by libsrtp as %x", index, got, want)
			}
			slot.Media().Acknowledge(uint16(index))
			payload, at, ok := receiver.Open(nil, want, &source)
			source.Accept(at)
			if !ok || at != index || !bytes.Equal(payload, plain[headerSize(plain):]) {
				t.Fatalf("libsrtp's index %d opens as %d: %v", index, at, ok)
			}

			plain = receiverReport()
			binary.BigEndian.PutUint32(plain[4:], control.SSRC())
			want = libsrtp("seal-rtcp", plain)
			if got := control.SealRTCP(slices.Clone(plain)); !bytes.Equal(got, want) || !bytes.Equal(receiver.OpenRTCP(nil, want), plain) {
				t.Fatalf("RTCP is sealed as %x, and by libsrtp as %x", got, want)
			}
		}
	})
}
