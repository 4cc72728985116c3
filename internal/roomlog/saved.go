package roomlog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// A saved room is a name with settings that outlast its log. A shard may have millions, so they are kept
// apart from the logs: they have no owner, no gateway lists them, and the collector has no pointer to
// follow for each. A hash of the name picks one of Pages pages, and every change writes its page anew.
// So a replay needs only the last batch that has each page, wherever it starts.

const (
	// Pages is how many pages there are. A million rooms put 15 on each.
	Pages = 1 << 16
	// SavedFor is how long a saved room is kept after it was last used.
	SavedFor = 90 * 24 * time.Hour
)

// SavedRoom is one room on a page.
type SavedRoom struct {
	Name []byte
	// Expires is when the room goes, in seconds on the shard's clock, unless it has a log by then.
	Expires uint64
	// Settings is an encoded logpb.Saved, which must not be modified.
	Settings []byte
}

// pageKey names a page among the rooms of a survey. It has a zero byte, which no room's name has, and the page's number.
type pageKey = string

func keyOfPage(number uint16) pageKey {
	return string(binary.BigEndian.AppendUint16([]byte{0}, number))
}

func pageOf(room string) pageKey {
	hash := sha256.Sum256([]byte(room))
	return keyOfPage(binary.BigEndian.Uint16(hash[:]))
}

// pageRooms is some SavedRooms, encoded one after another. It is never modified.
type pageRooms []byte

func (p pageRooms) all() iter.Seq[SavedRoom] {
	return func(yield func(SavedRoom) bool) {
		for r := (reader{data: p}); r.left() > 0; {
			if room := (SavedRoom{r.bytes(), r.number(), r.bytes()}); r.err != nil || !yield(room) {
				return
			}
		}
	}
}

// count returns the number of saved rooms, and the bytes of the tombstones among them.
func (p pageRooms) count() (rooms, tombstones int) {
	for room := range p.all() {
		if room.isTombstone() {
			tombstones += len(pageRooms(nil).with(room))
		} else {
			rooms++
		}
	}
	return rooms, tombstones
}

func (p pageRooms) find(name string) (SavedRoom, bool) {
	for room := range p.all() {
		if string(room.Name) == name {
			return room, true
		}
	}
	return SavedRoom{}, false
}

func (p pageRooms) with(room SavedRoom) pageRooms {
	return appendString(appendNumbers(appendString(p, room.Name), room.Expires), room.Settings)
}

// without returns a new page.
func (p pageRooms) without(drop func(SavedRoom) bool) pageRooms {
	rest := make(pageRooms, 0, len(p))
	for room := range p.all() {
		if !drop(room) {
			rest = rest.with(room)
		}
	}
	return rest
}

// savedRooms is a table's pages. Those that are empty are left out.
type savedRooms struct {
	pages       map[pageKey]page
	count, size int
	// tombstones is their part of size.
	tombstones int
}

type page struct {
	rooms pageRooms
	// time is that of the batch which has the page.
	time int64
}

func (s *savedRooms) put(key pageKey, rooms pageRooms, time int64) {
	old := s.pages[key].rooms
	count, tombstones := rooms.count()
	oldCount, oldTombstones := old.count()
	s.count, s.size, s.tombstones = s.count+count-oldCount, s.size+len(rooms)-len(old), s.tombstones+tombstones-oldTombstones
	delete(s.pages, key)
	if len(rooms) > 0 {
		s.pages[key] = page{bytes.Clone(rooms), time}
	}
}

// Saved returns a saved room, and whether there is one of that name.
func (t *Table) Saved(name string) (SavedRoom, bool) {
	return t.saved.pages[pageOf(name)].rooms.find(name)
}

// SavedOn yields the saved rooms of a page.
func (t *Table) SavedOn(number uint16) iter.Seq[SavedRoom] {
	return t.saved.pages[keyOfPage(number)].rooms.without(SavedRoom.isTombstone).all()
}

// SavedCount returns the number of saved rooms, with or without a log.
func (t *Table) SavedCount() int { return t.saved.count }

// SavedSize returns their bytes.
func (t *Table) SavedSize() int { return t.saved.size - t.saved.tombstones }

// page returns a page as the pending batch leaves it.
func (d *PendingBatch) page(key pageKey) pageRooms {
	if rooms, changed := d.pages[key]; changed {
		return rooms
	}
	for _, batch := range slices.Backward(d.inFlight) {
		if rooms, changed := batch.pages[key]; changed {
			return rooms
		}
	}
	return d.table.saved.pages[key].rooms
}

func (d *PendingBatch) putPage(key pageKey, rooms pageRooms) {
	if d.pages == nil {
		d.pages = map[pageKey]pageRooms{}
	}
	d.pages[key] = rooms
	d.ops = appendString(appendString(appendNumbers(d.ops, opPage), key), []byte(rooms))
}

// Saved returns a saved room as the pending batch leaves it, and whether there is one of that name.
func (d *PendingBatch) Saved(name string) (SavedRoom, bool) { return d.page(pageOf(name)).find(name) }

// Save replaces a room's saved settings, and keeps them for SavedFor from now.
func (d *PendingBatch) Save(name string, settings []byte) {
	d.SaveAll([]SavedRoom{{[]byte(name), d.expiry(), settings}})
}

// SaveAll replaces some saved rooms. Neighbours that share a page share one write of it.
func (d *PendingBatch) SaveAll(rooms []SavedRoom) {
	for len(rooms) > 0 {
		key := pageOf(string(rooms[0].Name))
		page := d.page(key)
		for ; len(rooms) > 0 && pageOf(string(rooms[0].Name)) == key; rooms = rooms[1:] {
			page = page.without(func(room SavedRoom) bool { return bytes.Equal(room.Name, rooms[0].Name) }).with(rooms[0])
		}
		d.putPage(key, page)
	}
}

// expiry is that of a room which is used now.
func (d *PendingBatch) expiry() uint64 {
	return uint64(time.UnixMicro(d.Header.Time).Add(SavedFor).Unix())
}

// Unsave deletes a room's saved settings.
func (d *PendingBatch) Unsave(name string) {
	key := pageOf(name)
	d.putPage(key, d.page(key).without(func(room SavedRoom) bool { return string(room.Name) == name }))
}

// rewritePage copies a page into this batch, without the rooms that have expired.
func (d *PendingBatch) rewritePage(key pageKey) {
	now := uint64(time.UnixMicro(d.Header.Time).Unix())
	d.putPage(key, d.page(key).without(func(room SavedRoom) bool { return room.Expires <= now && d.Holder(string(room.Name)) == nil }))
}
