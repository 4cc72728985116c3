package dtls

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

// group is a curve for the key exchange.
type group uint16

const (
	p256, p384, x25519 group = 23, 24, 29
	// namedCurve is the kind of a server's parameters that names a group.
	namedCurve = 3

	masterSize, verifySize = 48, 12
	keySize, saltSize      = 16, 4
)

// groups are in order of preference. Go's P-256 takes under half the time of its X25519.
var groups = []group{p256, x25519, p384}

var curves = map[group]struct {
	ecdh.Curve
	size int
}{p256: {ecdh.P256(), 32}, p384: {ecdh.P384(), 48}, x25519: {ecdh.X25519(), 32}}

// RecordKeys protect a connection's records with AES-128-GCM. Each is a key, and then its salt.
type RecordKeys struct {
	Write, Read []byte
	// Next is above the numbers of the handshake's own records.
	Next uint64
}

// prf is that of TLS 1.2 with SHA-256 (RFC 5246 section 5).
func prf(secret []byte, label string, seed []byte, size int) []byte {
	mac, out := hmac.New(sha256.New, secret), make([]byte, 0, size+sha256.Size)
	seed = append([]byte(label), seed...)
	for link := seed; len(out) < size; {
		mac.Reset()
		mac.Write(link)
		link = mac.Sum(nil)
		mac.Reset()
		mac.Write(link)
		mac.Write(seed)
		out = mac.Sum(out)
	}
	return out[:size:size]
}

// makeShare draws this end's half of the key exchange, in the best of some groups.
func (h *Handshake) makeShare(offered []group) error {
	chosen, found := best(groups, offered)
	if !found {
		return mismatchError("the peer has none of P-256, X25519 and P-384")
	}
	h.group = chosen
	// One draw in four billion is past the curve's order.
	for draw, curve := byte(0), curves[chosen]; h.private == nil; draw++ {
		h.private, _ = curve.NewPrivateKey(prf(h.cfg.Seed[:], "key share", []byte{byte(chosen), draw}, curve.size))
	}
	return nil
}

// deriveKeys follows the ClientKeyExchange, which ends the part of the transcript that the master secret covers (RFC 7627).
func (h *Handshake) deriveKeys() error {
	share, err := h.private.Curve().NewPublicKey(h.peerShare)
	if err != nil {
		return err
	}
	secret, err := h.private.ECDH(share)
	if err != nil {
		return err
	}
	session := sha256.Sum256(h.transcript)
	h.master = prf(secret, "extended master secret", session[:], masterSize)
	block := prf(h.master, "key expansion", slices.Concat(h.serverRandom, h.clientRandom), 2*(keySize+saltSize))
	keys, salts := block[:2*keySize], block[2*keySize:]
	client, server := slices.Concat(keys[:keySize], salts[:saltSize]), slices.Concat(keys[keySize:], salts[saltSize:])
	h.records = RecordKeys{Write: server, Read: client, Next: h.out.sealedLimit}
	if h.cfg.Client {
		h.records.Write, h.records.Read = client, server
	}
	h.in.cipher, h.out.cipher = newRecordCipher(h.records.Read), newRecordCipher(h.records.Write)
	return nil
}

func (h *Handshake) verifyData(ofClient bool, transcript []byte) []byte {
	label, sum := "server finished", sha256.Sum256(transcript)
	if ofClient {
		label = "client finished"
	}
	return prf(h.master, label, sum[:], verifySize)
}

// Profile returns the one that was agreed.
func (h *Handshake) Profile() Profile { return h.profile }

// SRTPKeys returns some bytes of keying material (RFC 5764 section 4.2), once the handshake is done.
func (h *Handshake) SRTPKeys(size int) []byte {
	return prf(h.master, "EXTRACTOR-dtls_srtp", h.randoms(), size)
}

// RecordKeys returns those for what follows the handshake, once that is done.
func (h *Handshake) RecordKeys() RecordKeys { return h.records }
