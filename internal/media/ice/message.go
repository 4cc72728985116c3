package ice

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"net/netip"

	"github.com/pion/stun/v4"
)

const (
	// AttrNomination ranks a nomination among others, as in draft-thatcher-ice-renomination.
	AttrNomination stun.AttrType = 0xc001
	// AttrSuccession holds the proof that a room's earlier owners were replaced after a crash.
	AttrSuccession stun.AttrType = 0xc0e5
	// AttrEpoch holds the epoch of the owner that nominates.
	AttrEpoch stun.AttrType = 0xc0e6
	// AttrSSRCs holds the SSRC of each slot, if any has changed SSRC at a crash. A client confirms them by copying it to its answer,
	// and those of a posted route by putting them in a check.
	AttrSSRCs stun.AttrType = 0xc0e7
	// AttrDetour asks a standby to pass a client's check, and what follows it, to the owner of an epoch.
	AttrDetour stun.AttrType = 0xc0e8
	// attrPassedOn is appended by a standby to a controlled client's check, behind the integrity. It lowers that pair's rank,
	// and holds the client's address as netip.AddrPort marshals it.
	attrPassedOn stun.AttrType = 0xc0e9
	// AttrSequence goes with a client's AttrSSRCs, and holds the Sequence of its Confirmation.
	AttrSequence stun.AttrType = 0xc0ea
	// AttrTakenOver is in a standby's check, and holds the epoch with which the room was last taken from an owner that had failed.
	AttrTakenOver stun.AttrType = 0xc0eb
)

// BindingIndication is the type of the message in which a client shows an old owner that proof.
var BindingIndication = stun.NewType(stun.MethodBinding, stun.ClassIndication)

// Message is a STUN message from a client. It can be used for one datagram after another, and refers to the last.
type Message struct {
	stun.Message
	// ID and Epoch are from the worker's ufrag, which an answer does not have.
	ID    ID
	Epoch uint64

	// ours and theirs are the two halves of the username.
	ours, theirs []byte
	// Verify sets these.
	integrity stun.MessageIntegrity
	suffix    Suffix
	password  string

	reply stun.Message
}

// Parse reports whether a datagram is an answer to a check, or a check or an indication that names a transport.
func (m *Message) Parse(datagram []byte) bool {
	m.Raw, m.ours, m.suffix, m.password = datagram, nil, Suffix{}, ""
	if m.Decode() != nil {
		return false
	}
	if m.Type != stun.BindingRequest && m.Type != BindingIndication {
		return m.IsAnswer()
	}
	username, _ := m.Get(stun.AttrUsername)
	m.ours, m.theirs, _ = bytes.Cut(username, []byte(":"))
	ok := len(m.ours) >= ufragSize && len(m.theirs) <= maxUfrag
	if ok {
		m.ID, m.Epoch, ok = parseUfrag(m.ours)
	}
	return ok
}

// maxUfrag is from RFC 8839, section 5.4.
const maxUfrag = 256

// IsAnswer reports whether the message answers a check of the worker's.
func (m *Message) IsAnswer() bool { return m.Type == stun.BindingSuccess }

// IsCheck reports whether the message is a connectivity check.
func (m *Message) IsCheck() bool { return m.Type == stun.BindingRequest && !m.hasProofInUfrag() }

// hasProofInUfrag reports that the ufrag is too long for a Suffix. A page can send nothing but checks, so such a one stands for an indication.
func (m *Message) hasProofInUfrag() bool { return len(m.ours) > ufragSize+maxSuffix }

// Succession returns the proof in an indication, which is the caller's to keep.
func (m *Message) Succession() []byte {
	if m.hasProofInUfrag() {
		proof, _ := hex.AppendDecode(nil, m.ours[ufragSize:]) // What is cut short proves nothing.
		return proof
	}
	proof, _ := m.Get(AttrSuccession)
	return bytes.Clone(proof)
}

// Ufrag returns the worker's ufrag in a check or an indication.
func (m *Message) Ufrag() string { return string(m.ours[:ufragSize]) }

// Controlled reports whether the sender asks the worker to be the controlling agent. Otherwise it takes that for ICE-lite.
func (m *Message) Controlled() bool { return len(m.ours) > ufragSize && !m.hasProofInUfrag() }

// Detour returns the epoch in a check's AttrDetour, or 0.
func (m *Message) Detour() uint64 {
	if epoch, _ := m.Get(AttrDetour); len(epoch) == 8 && m.IsCheck() && !m.Controlled() {
		return binary.BigEndian.Uint64(epoch)
	}
	return 0
}

// AsksDetour reports whether a verified check asks for a detour in its Suffix.
func (m *Message) AsksDetour() bool { return m.suffix.Detour }

// Confirmation returns what a verified message confirms, in its attributes or its Suffix. Most return nil.
func (m *Message) Confirmation() *Confirmation {
	ssrcs, sequence := m.SSRCs(), uint32(0)
	if ssrcs == nil {
		return m.suffix.Confirmation
	}
	if b, _ := m.Get(AttrSequence); len(b) == 4 {
		sequence = binary.BigEndian.Uint32(b)
	}
	return &Confirmation{Digest: Digest(ssrcs), Sequence: sequence}
}

// PassedOn returns a copy of a controlled client's check that tells the owner of the detour, and where the check came from.
func (m *Message) PassedOn(from netip.AddrPort) []byte {
	marked := stun.Message{Raw: bytes.Clone(m.Raw), Length: m.Length}
	address, _ := from.MarshalBinary() // It never fails.
	marked.Add(attrPassedOn, address)
	return marked.Raw
}

// passedOn reports whether a standby has passed a check on, and returns the client's address if that is named.
// It reads the datagram itself, since the decoder drops what follows the integrity.
func (m *Message) passedOn() (client netip.AddrPort, found bool) {
	const headerSize, attributeHeaderSize = 20, 4
	end := headerSize
	for _, a := range m.Attributes {
		end += attributeHeaderSize + (len(a.Value)+3)&^3
	}
	rest := m.Raw[end:]
	if len(rest) < attributeHeaderSize || stun.AttrType(binary.BigEndian.Uint16(rest)) != attrPassedOn {
		return client, false
	}
	value := rest[attributeHeaderSize:]
	_ = client.UnmarshalBinary(value[:min(int(binary.BigEndian.Uint16(rest[2:])), len(value))]) // It then stays invalid.
	return client, true
}

// Verify reports whether a check or an indication was signed with one of some passwords.
func (m *Message) Verify(passwords ...string) (ok bool) {
	for _, password := range passwords {
		m.integrity = append(m.integrity[:0], password...)
		if m.integrity.Check(&m.Message) != nil {
			continue
		}
		if !m.Controlled() {
			return true
		}
		m.suffix, m.password, ok = parseSuffix(m.ours[ufragSize:], password, m.theirs)
		return ok
	}
	return false
}

// Answer returns the answer to a verified check from an address. It is good until the next one.
func (m *Message) Answer(from netip.AddrPort) []byte {
	// Chromium would take a standby's address for a NAT's, and rank the pair below its dead direct one.
	if client, _ := m.passedOn(); client.IsValid() {
		from = client
	}
	mapped := &stun.XORMappedAddress{IP: from.Addr().AsSlice(), Port: int(from.Port())}
	_ = m.reply.Build(&m.Message, stun.BindingSuccess, mapped, m.integrity, stun.Fingerprint) // Only a malformed address could fail.
	return m.reply.Raw
}

func (m *Message) priority() uint32 {
	if b, _ := m.Get(stun.AttrPriority); len(b) == 4 {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

// SSRCs returns those in the message's AttrSSRCs.
func (m *Message) SSRCs() []uint32 {
	value, _ := m.Get(AttrSSRCs)
	return ParseSSRCs(value)
}

// ParseSSRCs reads the value of an AttrSSRCs.
func ParseSSRCs(value []byte) (ssrcs []uint32) {
	for ; len(value) >= 4; value = value[4:] {
		ssrcs = append(ssrcs, binary.BigEndian.Uint32(value))
	}
	return ssrcs
}

// Confirm holds the attributes with which a client confirms SSRCs.
type Confirm struct {
	SSRCs    []uint32
	Sequence uint32
}

// AddTo implements stun.Setter.
func (c Confirm) AddTo(m *stun.Message) error {
	ssrcs, err := binary.Append(nil, binary.BigEndian, c.SSRCs)
	m.Add(AttrSSRCs, ssrcs)
	m.Add(AttrSequence, binary.BigEndian.AppendUint32(nil, c.Sequence))
	return err
}
