package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/sframe"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// undecryptableAfter is how long a track's frames must fail before the application is told. People change keys at slightly different times.
const undecryptableAfter = 500 * time.Millisecond

// askAgainAfter is when a request for a keyframe under new keys is repeated. A worker ignores one that crosses a keyframe.
const askAgainAfter = 600 * time.Millisecond

// ErrUndecryptable says that a track's frames are dropped, since they are under none of this client's keys, or in the clear.
var ErrUndecryptable = errors.New("client: the track is not encrypted under any of this client's keys")

// encryption is a client's state for end-to-end encryption.
type encryption struct {
	// keys is nil for a client that does not encrypt. That never changes.
	keys atomic.Pointer[sframe.Keys]
	// failures belongs to the turn.
	failures map[trackOfSession]*failure
}

// trackOfSession names a track across rejoins, which change every id.
type trackOfSession struct {
	session uint64
	track   uint32
}

// failure is a run of one track's frames that could not be decrypted.
type failure struct {
	since time.Duration
	told  bool
}

func (e *encryption) set(keys [][]byte) error {
	checked, err := sframe.NewKeys(keys)
	if err != nil {
		return fmt.Errorf("client: %w", err)
	}
	e.keys.Store(checked)
	return nil
}

func (e *encryption) on() bool { return e.keys.Load() != nil }

func (e *encryption) kind() signalpb.Encryption {
	if e.on() {
		return signalpb.Encryption_ENCRYPTION_SFRAME
	}
	return signalpb.Encryption_ENCRYPTION_NONE
}

// SetEncryptionKeys replaces Config.EncryptionKeys. Samples that are written after it returns are encrypted under the first.
// It can turn encryption neither on nor off, and changes nothing if it fails.
func (c *Client) SetEncryptionKeys(keys ...[]byte) error {
	c.mu.Lock()
	defer c.unlock()
	before := c.encryption.keys.Load()
	if before == nil {
		return errors.New("client: only a client that was made with Config.EncryptionKeys can change them")
	}
	if err := c.encryption.set(keys); err != nil {
		return err
	}
	if t := c.transport; t != nil {
		t.receiver.askForDropped()
		c.alarm.set(&t.receiver.askAgainAt, clock()+askAgainAfter)
	}
	// A newcomer starts from the worker's last keyframe, and may have only the new key.
	if !before.SameFirst(c.encryption.keys.Load()) {
		for _, t := range c.tracks {
			t.requestKeyframes()
		}
	}
	return nil
}

// askForDropped asks for the pictures that could not be decrypted. A still screen sends no other by itself.
func (r *receiver) askForDropped() {
	for _, s := range r.slots {
		if s.broken.Load() {
			r.requestKeyframe(s.newest)
		}
	}
}

// encrypter encrypts a track's samples.
type encrypter struct {
	sender sframe.Sender
	sealed []byte
}

// checkEncryptable says why a track must not send a sample, if it must not.
func (t *Track) checkEncryptable(s Sample) error {
	switch {
	case !t.c.encryption.on():
	case t.cfg.H264:
		return errors.New("client: H.264 cannot be encrypted end to end")
	case !sframe.Encryptable(s.Data, t.video):
		return errors.New("client: the sample is shorter than its codec's header")
	}
	return nil
}

// encrypted returns a sample as it is to be sent. Its data is valid until the next call.
func (t *Track) encrypted(s Sample) Sample {
	if keys, e := t.c.encryption.keys.Load(), &t.encrypter; keys != nil {
		e.sealed = e.sender.Seal(e.sealed[:0], keys, s.Data, t.video)
		s.Level, s.Data = s.level(), e.sealed
	}
	return s
}

// decrypter stands between a slot's assembler and OnFrame. It belongs to the turn.
type decrypter struct {
	*slot
	session  uint64
	receiver sframe.Receiver
	opened   []byte
	// askedAt is when a keyframe was last asked for.
	askedAt time.Duration
}

// frameSink returns what the slot is to hand its frames to. It runs in a turn, without the client's lock.
func (s *slot) frameSink() func(*Frame) {
	c := s.r.t.c
	if !c.encryption.on() {
		return c.cfg.OnFrame
	}
	return (&decrypter{slot: s, session: c.Stats().Rejoins}).take
}

func (d *decrypter) take(f *Frame) {
	c := d.r.t.c
	opened, ok := d.receiver.Open(d.opened[:0], c.encryption.keys.Load(), f.Data, f.Video)
	d.opened = opened
	c.noteDecryption(trackOfSession{d.session, f.Track}, ok)
	broken := f.Video && (!ok || d.broken.Load() && !f.Keyframe)
	d.broken.Store(broken)
	switch {
	case !ok: // A keyframe would not help, and would cost every other viewer.
		c.mu.Lock()
		c.stats.Undecryptable++
		c.mu.Unlock()
	case broken:
		if now := clock(); now-d.askedAt >= keyframeTimeout {
			d.askedAt = now
			c.mu.Lock()
			d.r.requestKeyframe(f.SSRC)
			c.mu.Unlock()
		}
	case c.cfg.OnFrame != nil:
		f.Data = d.opened
		c.cfg.OnFrame(f)
	}
}

func (c *Client) noteDecryption(of trackOfSession, ok bool) {
	e := &c.encryption
	tell := func(err error) {
		if c.cfg.OnDecryption != nil {
			c.cfg.OnDecryption(of.track, err)
		}
	}
	switch f := e.failures[of]; {
	case ok && f != nil:
		delete(e.failures, of)
		if f.told {
			tell(nil)
		}
	case ok:
	case f == nil:
		e.failures[of] = &failure{since: clock()}
	case !f.told && clock()-f.since >= undecryptableAfter:
		f.told = true
		tell(ErrUndecryptable)
	}
}
