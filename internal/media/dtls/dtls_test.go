package dtls

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
	"testing"
)

// Package handshake plays this one against pion's, and internal/e2e against browsers and encoders.

func newIdentity(t testing.TB) (Identity, []byte) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	sum := sha256.Sum256(encoded)
	return Identity{encoded, key}, sum[:]
}

// newConfigs returns a client's and a server's.
func newConfigs(t testing.TB) (ends [2]Config) {
	ends[0], ends[1] = Config{Client: true, Seed: [32]byte{1}}, Config{Seed: [32]byte{2}}
	ends[0].Identity, ends[1].Fingerprint = newIdentity(t)
	ends[1].Identity, ends[0].Fingerprint = newIdentity(t)
	return ends
}

// play passes the four flights through a network, and returns both ends. One that has failed is nil.
func play(configs [2]Config, network func(flight int, datagram []byte) [][]byte) [2]*Handshake {
	ends := [2]*Handshake{New(configs[0]), New(configs[1])}
	for flight := range 4 {
		from, to := flight%2, 1-flight%2
		for _, datagram := range network(flight, ends[from].Flight()) {
			if _, err := ends[to].Receive(datagram); err != nil {
				ends[to] = nil
				return ends
			}
		}
	}
	return ends
}

func intact(_ int, datagram []byte) [][]byte { return [][]byte{datagram} }

func done(h *Handshake) bool { return h != nil && h.Done() }

func agree(ends [2]*Handshake) bool {
	return done(ends[0]) && done(ends[1]) && bytes.Equal(ends[0].SRTPKeys(56), ends[1].SRTPKeys(56)) &&
		bytes.Equal(ends[0].RecordKeys().Write, ends[1].RecordKeys().Read)
}

func records(datagram []byte) (all [][]byte) {
	for len(datagram) > 0 {
		size := 13 + int(datagram[11])<<8 + int(datagram[12])
		all, datagram = append(all, datagram[:size]), datagram[size:]
	}
	return all
}

func TestRecordsMayComeTwiceAndInAnyOrder(t *testing.T) {
	ends := play(newConfigs(t), func(_ int, datagram []byte) [][]byte {
		if len(datagram) > 1200 {
			t.Errorf("a flight has %d bytes", len(datagram))
		}
		all := records(datagram)
		slices.Reverse(all)
		return slices.Concat(all[:len(all)-1], all)
	})
	if !agree(ends) {
		t.Error("the ends do not agree")
	}
}

func TestAFlightIsSentAgainWhenThePeerRepeatsItsOwn(t *testing.T) {
	configs := newConfigs(t)
	client, server := New(configs[0]), New(configs[1])
	for range 2 {
		if send, err := server.Receive(client.Flight()); !send || err != nil {
			t.Fatalf("it sends: %v, with the error %v", send, err)
		}
	}
	if send, _ := server.Receive([]byte{handshakeRecord, 1, 2, 3}); send {
		t.Error("it answers noise")
	}
}

func TestNobodyPassesWithAnotherCertificateOrWithoutItsKey(t *testing.T) {
	stranger, _ := newIdentity(t)
	for impostor := range 2 {
		for what, pose := range map[string]func(*Config){
			"another certificate": func(c *Config) { c.Identity = stranger },
			"another key":         func(c *Config) { c.Key = stranger.Key },
		} {
			configs := newConfigs(t)
			pose(&configs[impostor])
			if ends := play(configs, intact); ends[1-impostor] != nil {
				t.Errorf("end %d is not refused with %s", impostor, what)
			}
		}
	}
}

func TestNoMessageCanBeChangedOrLeftOut(t *testing.T) {
	configs := newConfigs(t)
	var flights [][]byte
	play(configs, func(flight int, datagram []byte) [][]byte {
		flights = append(flights, datagram)
		return intact(flight, datagram)
	})
	for target, original := range flights {
		for number, record := range records(original) {
			if record[0] == changeCipherSpec {
				continue
			}
			try := func(what string, at int, change func([]byte) []byte) {
				ends := play(configs, func(flight int, datagram []byte) [][]byte {
					all := records(datagram)
					if flight == target {
						all[number] = change(all[number])
					}
					return all
				})
				if done(ends[0]) || target < 3 && done(ends[1]) {
					t.Fatalf("an end is done, though record %d of flight %d is %s at %d", number, target, what, at)
				}
			}
			try("left out", 0, func([]byte) []byte { return nil })
			for at := 13; at < len(record); at += 1 + at/64 {
				try("changed", at, func(b []byte) []byte { b[at] ^= 1; return b })
			}
		}
	}
}

func TestAFinishedCountsOnlyIfItIsSealedAndRight(t *testing.T) {
	for what, spoil := range map[string]func(*message){
		"in the clear": func(m *message) { m.sealed = false },
		"wrong":        func(m *message) { m.body[0] ^= 1 },
	} {
		configs := newConfigs(t)
		client, server := New(configs[0]), New(configs[1])
		_, _ = server.Receive(client.Flight())
		_, _ = client.Receive(server.Flight())
		spoil(&client.out.flight[len(client.out.flight)-1])
		if _, err := server.Receive(client.Flight()); err == nil {
			t.Errorf("one that is %s is taken", what)
		}
	}
}

func TestTheSameSeedAndInputGiveTheSameKeysAndAnotherSeedOthers(t *testing.T) {
	configs := newConfigs(t)
	keys := func() []byte { return play(configs, intact)[1].SRTPKeys(56) }
	first := keys()
	configs[1].Moves++
	same := keys()
	configs[1].Seed[0]++
	if !bytes.Equal(first, same) || bytes.Equal(first, keys()) {
		t.Error("they do not")
	}
}

// FuzzReceive gives each end a datagram at each of its steps.
func FuzzReceive(f *testing.F) {
	configs := newConfigs(f)
	play(configs, func(flight int, datagram []byte) [][]byte {
		f.Add(uint8(flight), datagram)
		return intact(flight, datagram)
	})
	f.Fuzz(func(t *testing.T, target uint8, input []byte) {
		ends := play(configs, func(flight int, datagram []byte) [][]byte {
			if flight == int(target%4) {
				return [][]byte{input, datagram}
			}
			return intact(flight, datagram)
		})
		if done(ends[0]) && !agree(ends) {
			t.Error("the client is done alone")
		}
	})
}

// BenchmarkHandshake has both ends.
func BenchmarkHandshake(b *testing.B) {
	configs := newConfigs(b)
	b.ReportAllocs()
	for b.Loop() {
		play(configs, intact)
	}
}

// Its packets would carry one, and none of them could be decrypted.
func TestAServerCannotImposeAMasterKeyIdentifier(t *testing.T) {
	configs := newConfigs(t)
	client, server := New(configs[0]), New(configs[1])
	_, _ = server.Receive(client.Flight())
	body := &server.out.flight[0].body
	*body = bytes.Replace(*body, []byte{0, extSRTP, 0, 5, 0, 2, 0, 7, 0}, []byte{0, extSRTP, 0, 6, 0, 2, 0, 7, 1, 9}, 1)
	const extensionsLength = 2 + randomSize + 5
	(*body)[extensionsLength]++
	if _, err := client.Receive(server.Flight()); !errors.Is(err, errSRTPAnswer) {
		t.Errorf("the client has the error %v", err)
	}
}
