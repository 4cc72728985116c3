// Package ice is a worker's side of ICE (RFC 8445): credentials that outlast owners, the messages
// of a connectivity check, and the controlling agent that moves a client from worker to worker.
//
// It is pure: it takes the time as an argument, and hands datagrams to a function.
// docs/protocol.md has the formats, and journal/standbys.md the reasons.
package ice

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
)

// ID names a transport, under every owner. It begins with a hash of the room, and then one of the identity.
type ID [16]byte

type (
	roomID   [5]byte
	personID [8]byte
)

func (id ID) room() roomID     { return roomID(id[:]) }
func (id ID) person() personID { return personID(id[:]) }

func hashRoom(name string) roomID {
	sum := sha256.Sum256([]byte(name))
	return roomID(sum[:])
}

// NewID makes an ID from what a room's log has of a transport. counter is that of the request that set it.
func NewID(room string, participant uint32, identity string, counter uint64, fingerprint []byte) ID {
	b := append(append(binary.AppendUvarint(make([]byte, 0, 256), uint64(len(room))), room...), identity...)
	where, who := hashRoom(room), sha256.Sum256(b)
	which := sha256.Sum256(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, participant), counter), fingerprint...))
	copy(which[:len(personID{})], who[:])
	copy(which[:], where[:])
	return ID(which[:])
}

const (
	ufragSize     = 32
	passwordBytes = 18
	// digits are the characters that ICE allows, which are those of base64.
	digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
)

// Ufrag returns the username fragment that the owner of an epoch gives the transport's client.
// With epoch 0 it is the same under every owner.
func (id ID) Ufrag(epoch uint64) string {
	return base64.RawStdEncoding.EncodeToString(binary.BigEndian.AppendUint64(id[:], epoch))
}

// PersonOf returns the start of a ufrag, which is the same for all of an identity's transports in a room.
func PersonOf(ufrag string) string { return ufrag[:min(len(ufrag), len(personID{})*8/6)] }

func parseUfrag(ufrag []byte) (id ID, epoch uint64, ok bool) {
	var b [len(id) + 8]byte
	n, err := base64.RawStdEncoding.Decode(b[:], ufrag[:ufragSize])
	return ID(b[:]), binary.BigEndian.Uint64(b[len(id):]), err == nil && n == len(b)
}

// Keys are secrets that all workers share.
type Keys interface {
	// MACs returns a message's code under each key, the one in use first.
	MACs(message []byte) [][sha256.Size]byte
}

// Passwords returns those that are good for a ufrag. The first is the one to give out.
func Passwords(keys Keys, ufrag string) (passwords []string) {
	for _, mac := range keys.MACs([]byte("ice\x00" + ufrag)) {
		passwords = append(passwords, base64.RawStdEncoding.EncodeToString(mac[:passwordBytes]))
	}
	return passwords
}

// Credentials are one side's username fragment and password.
type Credentials struct{ Ufrag, Password string }

const (
	generationSize = 3
	maxSuffix      = generationSize + sha512.Size
	// In a ufrag a Confirmation has digestSize digits, and sequenceSize more unless its Sequence is 0.
	digestSize, sequenceSize = 4, 6
	// An ending follows a masked password. Its first digit is zero, which shows that it was unmasked rightly, and its second holds these flags.
	endingSize                          = 2
	asksDetour, confirms, namesSequence = 1, 2, 4
)

// Suffix is what a controlled client says in the worker's ufrag, beside its password.
type Suffix struct {
	// Generation counts the client's ICE restarts.
	Generation uint32
	// Detour asks a standby to pass the check on. An owner ignores it.
	Detour bool
	// Confirmation is nil unless the client has no signalling to confirm SSRCs by.
	Confirmation *Confirmation
}

// Confirmation says which SSRCs a client is ready for.
type Confirmation struct {
	Digest [3]byte
	// Sequence is the highest transport-wide sequence number in any of the transport's routes, or 0 if the client does not say.
	Sequence uint32
}

// Digest sums up a route's SSRCs.
func Digest(ssrcs []uint32) [3]byte {
	all, _ := binary.Append(nil, binary.BigEndian, ssrcs) // It fails only for other types.
	sum := sha256.Sum256(all)
	return [3]byte(sum[:])
}

// ControlledUfrag returns what a client calls the worker in its checks, to be controlled by it. That tells
// any worker the client's password, of at most 58 characters, or 52 beside a sequence number.
func ControlledUfrag(worker, client Credentials, s Suffix) string {
	flags := 0
	if s.Detour {
		flags |= asksDetour
	}
	secret := []byte(client.Password)
	if c := s.Confirmation; c != nil {
		flags |= confirms
		secret = base64.RawStdEncoding.AppendEncode(secret, c.Digest[:])
		if c.Sequence != 0 {
			flags |= namesSequence
			secret = base64.RawStdEncoding.AppendEncode(secret, binary.BigEndian.AppendUint32(nil, c.Sequence))
		}
	}
	count := []byte{digits[s.Generation>>12&63], digits[s.Generation>>6&63], digits[s.Generation&63]}
	secret = append(secret, digits[0], digits[flags])
	mask(secret, worker.Password, count, []byte(client.Ufrag), 1)
	return worker.Ufrag + string(count) + string(secret)
}

// parseSuffix reads what ControlledUfrag has appended.
func parseSuffix(text []byte, workerPassword string, clientUfrag []byte) (s Suffix, password string, ok bool) {
	if len(text) <= generationSize+digestSize+sequenceSize+endingSize || len(text) > maxSuffix {
		return Suffix{}, "", false
	}
	count, secret := text[:generationSize], slices.Clone(text[generationSize:])
	for _, digit := range count {
		s.Generation = s.Generation<<6 | uint32(strings.IndexByte(digits, digit)&63)
	}
	mask(secret, workerPassword, count, clientUfrag, -1)
	password, ending := string(secret[:len(secret)-endingSize]), secret[len(secret)-endingSize:]
	flags := strings.IndexByte(digits, ending[1])
	s.Detour = flags&asksDetour != 0
	var sequence uint32
	if flags&namesSequence != 0 {
		var b []byte
		password, b = cutDigits(password, sequenceSize)
		sequence = binary.BigEndian.Uint32(b)
	}
	if flags&confirms != 0 {
		var digest []byte
		password, digest = cutDigits(password, digestSize)
		s.Confirmation = &Confirmation{Digest: [3]byte(digest), Sequence: sequence}
	}
	return s, password, ending[0] == digits[0] && flags <= asksDetour|confirms|namesSequence
}

// cutDigits takes the last digits off a text that mask has yielded, and decodes them.
func cutDigits(text string, count int) (rest string, decoded []byte) {
	end := len(text) - count
	decoded, _ = base64.RawStdEncoding.DecodeString(text[end:]) // mask yields only its digits.
	return text[:end], decoded
}

// mask adds a key stream to the digits of text, or with a sign of -1 takes it off.
func mask(text []byte, workerPassword string, generation, clientUfrag []byte, sign int) {
	stream := sha512.Sum512(slices.Concat([]byte(workerPassword), generation, clientUfrag))
	for i, digit := range text {
		text[i] = digits[(strings.IndexByte(digits, digit)+sign*int(stream[i]))&63]
	}
}
