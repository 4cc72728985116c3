package datachannel

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/alert"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/replaydetector"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// These are the sizes of RFC 5288, in bytes.
	keySize, saltSize, explicitSize = 16, 4, 8
	recordHeader                    = recordlayer.FixedHeaderSize
	// firstEpoch is the top of a record's number. No connection is renegotiated, so there is no second.
	firstEpoch   = 1 << 48
	replayWindow = 1024
	// recordLead is how far a ceiling lies ahead. Firefox takes numbers up to 2^34, and so some thousands of crashes.
	recordLead = 1 << 22
)

// ErrClosed says that the client has ended the connection.
var ErrClosed = errors.New("the client has closed its connection")

// Records protects the records of a DTLS 1.2 connection with AES-128-GCM, once its handshake is over.
//
// Any number of processes may go on from one state. A record carries its own nonce, and each Records counts those from a
// random start. If two give a record the same number, the client only drops the second.
type Records struct {
	state       *livekitpb.Records
	write, read cipher.AEAD
	nonce       uint64
	replays     replaydetector.ReplayDetector
}

// NewRecords keeps its argument.
func NewRecords(state *livekitpb.Records) (*Records, error) {
	write, writeErr := newGCM(state.GetWriteKey())
	read, readErr := newGCM(state.GetReadKey())
	r := &Records{state: state, write: write, read: read, nonce: rand.Uint64(), replays: replaydetector.New(replayWindow, firstEpoch-1)}
	if accept, fresh := r.replays.Check(state.GetReceived()); fresh {
		accept()
	}
	return r, errors.Join(writeErr, readErr)
}

func newGCM(key []byte) (cipher.AEAD, error) {
	if len(key) != keySize+saltSize {
		return nil, errors.New("a record key has the wrong size")
	}
	block, err := aes.NewCipher(key[:keySize])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// associated returns what authenticates a record's header (RFC 5246 section 6.2.3.3).
func associated(header []byte, size int) []byte {
	return binary.BigEndian.AppendUint16(slices.Concat(header[3:11], header[:3]), uint16(size))
}

// Seal returns the datagram for some application data.
func (r *Records) Seal(plain []byte) []byte {
	size := explicitSize + len(plain) + r.write.Overhead()
	record := append(make([]byte, 0, recordHeader+size), byte(protocol.ContentTypeApplicationData), protocol.Version1_2.Major, protocol.Version1_2.Minor)
	record = binary.BigEndian.AppendUint64(record, firstEpoch|r.state.Next)
	record = binary.BigEndian.AppendUint16(record, uint16(size))
	record = binary.BigEndian.AppendUint64(record, r.nonce)
	r.state.Next, r.nonce = r.state.Next+1, r.nonce+1
	return r.write.Seal(record, slices.Concat(r.state.WriteKey[keySize:], record[recordHeader:]), plain, associated(record, len(plain)))
}

// Open returns the application data in a datagram's records. It passes over all that is not authentic and new.
func (r *Records) Open(datagram []byte) (data [][]byte, err error) {
	records, _ := recordlayer.UnpackDatagram(datagram) // A malformed one has none.
	for _, record := range records {
		switch plain, kind := r.open(record), protocol.ContentType(record[0]); {
		case len(plain) == 0:
		case kind == protocol.ContentTypeApplicationData:
			data = append(data, plain)
		case kind == protocol.ContentTypeAlert && (plain[0] == byte(alert.Fatal) || plain[len(plain)-1] == byte(alert.CloseNotify)):
			return data, ErrClosed
		}
	}
	return data, nil
}

func (r *Records) open(record []byte) []byte {
	const start = recordHeader + explicitSize
	size := len(record) - start - r.read.Overhead()
	if size < 0 {
		return nil
	}
	number := binary.BigEndian.Uint64(record[3:]) - firstEpoch
	accept, fresh := r.replays.Check(number)
	if !fresh {
		return nil
	}
	plain, err := r.read.Open(nil, slices.Concat(r.state.ReadKey[keySize:], record[recordHeader:start]), record[start:], associated(record, size))
	if err != nil {
		return nil
	}
	accept()
	r.state.Received = max(r.state.Received, number)
	return plain
}

// State returns what [NewRecords] takes. Unless it is exact, it holds for some millions of records more.
func (r *Records) State(exact bool) *livekitpb.Records {
	state := &livekitpb.Records{WriteKey: r.state.WriteKey, ReadKey: r.state.ReadKey, Next: r.state.Next, Received: r.state.Received}
	if !exact {
		state.Next += recordLead
	}
	return state
}
