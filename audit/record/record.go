// Package record holds what happened in one audit: what each client sent and
// got, what the admin API answered, and what was done to the servers. It
// interprets none of it.
package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"os"
	"time"
)

// Time counts from the start of the audit, on one monotonic clock.
type Time = time.Duration

// Span is a stretch of time.
type Span struct{ From, To Time }

// Overlaps reports whether the spans share a moment.
func (s Span) Overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Length is negative for a span that ends before it starts.
func (s Span) Length() Time { return s.To - s.From }

// Record is everything that the judge may know.
type Record struct {
	Seed uint64
	// Began is the wall clock at Time 0. The servers share it.
	Began     time.Time
	People    []*Person
	Faults    []Fault
	Calls     []Call
	Webhooks  []Webhook
	Incidents []Incident
	// Storms run from the first of some drawn faults until the last was undone.
	Storms []Span
	// Breaches are where a scripted meeting did not go as it must. Owed are the webhooks of those meetings.
	Breaches []Incident
	Owed     []Owed
	// Lapses names each script of a failing client that came to its check.
	Lapses []string
	// CallBreaches are where a call of LiveKit's clients did not go as it must, and CallPackets counts what those sent.
	CallBreaches []Incident
	CallPackets  int
	// Listenings are what WHEP players and those clients heard.
	Listenings []Listening
	// Lags are the times when the clients ran late, and SlowSyncs those when the disk did.
	Lags, SlowSyncs []Span
	// Standstills has, for each core, the times when it ran nothing at all.
	Standstills   [][]Span
	WebhookSecret string
	// End is when the clients were closed, some seconds after the last fault and request.
	End Time
}

// Person is one client, from its first dial to its end.
type Person struct {
	// Number is its place in Record.People.
	Number             int
	Room, Identity     string
	Moderate, FullFeed bool
	// Straggles says that some of its RTP packets are held up, each way.
	Straggles bool
	// Distant says that its media has a round trip of DistantTrip.
	Distant bool
	Tape    Tape
	// IgnoresStandbys marks those who stand for older clients. They need an ICE restart, and a drain's relay.
	IgnoresStandbys bool
}

const (
	// LongestHold is how long a straggler's packet may be held up.
	LongestHold = 600 * time.Millisecond
	// DistantTrip is over the 150 ms from which a path that loses packets gets parity.
	DistantTrip = 160 * time.Millisecond
)

// Listening is a time in which an encoder's sound was due at a player.
type Listening struct {
	Span
	// Through says what was done meanwhile, and Planned that it was no failure.
	Through string
	Planned bool
	Heard   []Heard
}

// Heard is a frame's arrival.
type Heard struct {
	At     Time
	Number uint32
}

// Role is a kind of server.
type Role string

// The roles, as the command line names them.
const (
	Store   Role = "store"
	Worker  Role = "worker"
	Gateway Role = "gateway"
	Relay   Role = "relay"
)

// Action is what a fault does to a server.
type Action string

// The actions. Kill, Pause and Cut take the server out of service without warning. Hinder may or may not.
const (
	Kill   Action = "kill"
	Pause  Action = "pause"
	Cut    Action = "cut"
	Drain  Action = "drain"
	Hinder Action = "hinder"
)

// Fault is one action on one server. Its span starts just before the action,
// and ends just before the server is restarted, woken or reconnected.
type Fault struct {
	Span
	// Struck is just after the action.
	Struck Time
	Play   string
	Action Action
	Role   Role
	Node   string
	Detail string
}

// KeptDisk is the Detail of a store node that comes back with the disk that it had.
const KeptDisk = "with its own disk"

// Call is one request to the admin API. Status is 0 if no answer came.
type Call struct {
	Span
	Method, Room string
	// Path follows /v1/rooms/ROOM.
	Path         string
	Body, Answer []byte
	Status       int
}

// Webhook is one request from a worker.
type Webhook struct {
	At        Time
	Signature string
	Body      []byte
}

// Owed is a webhook's type, and the identity that it is about.
type Owed struct {
	At         Time
	Room, What string
}

// Incident is a server that exited unasked, failed a health check or did not come back.
type Incident struct {
	Span
	Text string
	// Late says that an answer did not come in time, which starvation could explain.
	Late bool
}

// Save writes the record to a file. It holds the keys of the audit's calls.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(gob.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, gob.NewDecoder(packed).Decode(r)
}
