// Package boltfile reads a bbolt database that may be damaged.
//
// bbolt trusts its pages: on a bad one it can fault in a goroutine of its own, or
// loop until memory runs out. This reader checks every offset, visits no page
// twice, and insists on the exact layout that bbolt writes. Pages have no
// checksums, so a change inside a key or a value is for the caller to find.
package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// ErrDamaged marks every error that is not the reader's or the visitor's own.
var ErrDamaged = errors.New("the database file is damaged")

// The layout of format 2. Numbers are in the machine's byte order.
const (
	magic   = 0xED0CDAED
	version = 2

	pageHeaderSize   = 16 // id, flags, count, overflow
	elementSize      = 16
	bucketHeaderSize = 16 // root page, sequence
	metaSize         = 64

	branchPage = 0x01
	leafPage   = 0x02
	bucketLeaf = 0x01

	// maxNode and maxDepth are far above what etcd writes, and bound the memory that damage can ask for.
	maxNode  = 512 << 20
	maxDepth = 32
)

var order = binary.NativeEndian

// File is one committed state of a database whose buckets are not nested.
type File struct {
	Data     io.ReaderAt
	PageSize int64
	// Size is the bytes in use, and Root the page that lists the buckets.
	Size int64
	Root uint64
}

// Open finds the latest state of a file that nothing is writing.
func Open(data io.ReaderAt) (File, error) {
	first, firstTx, ok := readMeta(data, 0)
	pageSize := int64(os.Getpagesize())
	if ok {
		pageSize = first.PageSize
	}
	// A crash may tear one of the two meta pages.
	if second, secondTx, secondOK := readMeta(data, pageSize); secondOK && (!ok || secondTx > firstTx) {
		first, ok = second, true
	}
	if !ok {
		return File{}, damaged(0, "neither meta page is valid")
	}
	if _, err := data.ReadAt(make([]byte, 1), first.Size-1); err != nil {
		return File{}, fmt.Errorf("%w: it is shorter than its %d bytes: %w", ErrDamaged, first.Size, err)
	}
	return first, nil
}

func readMeta(data io.ReaderAt, offset int64) (f File, tx uint64, ok bool) {
	meta := make([]byte, metaSize)
	if _, err := data.ReadAt(meta, offset+pageHeaderSize); err != nil {
		return f, 0, false
	}
	sum := fnv.New64a()
	sum.Write(meta[:56])
	f = File{Data: data, PageSize: int64(order.Uint32(meta[8:])), Root: order.Uint64(meta[16:])}
	f.Size = f.PageSize * int64(order.Uint64(meta[40:]))
	return f, order.Uint64(meta[48:]), order.Uint32(meta) == magic && order.Uint32(meta[4:]) == version && order.Uint64(meta[56:]) == sum.Sum64()
}

// Visitor takes one record. The slices are good only until it returns.
type Visitor = func(key, value []byte) error

// Walk reads one bucket's records, in the order of their keys.
func (f File) Walk(bucket string, visit Visitor) error {
	seen, found := map[uint64]bool{}, false
	root := tree{File: f, seen: seen, flags: bucketLeaf, visit: func(name, value []byte) error {
		if string(name) != bucket {
			return nil
		}
		found = true
		if len(value) < bucketHeaderSize {
			return damaged(f.Root, "a bucket has no header")
		}
		records := tree{File: f, seen: seen, visit: visit}
		if id := order.Uint64(value); id != 0 {
			return records.page(id, nil, nil, 0)
		}
		return records.node(0, value[bucketHeaderSize:], nil, nil, 0) // A small bucket lies in its parent.
	}}
	if err := root.page(f.Root, nil, nil, 0); err != nil || found {
		return err
	}
	return damaged(f.Root, "there is no bucket "+bucket)
}

// tree is a walk of one bucket.
type tree struct {
	File
	seen map[uint64]bool
	// flags are those that every record must have.
	flags uint32
	visit Visitor
	// buffers has one for each depth.
	buffers [maxDepth][]byte
}

// page walks a subtree whose keys must be at least low and, unless high is nil, below high.
func (t *tree) page(id uint64, low, high []byte, depth int) error {
	pages := uint64(t.Size / t.PageSize)
	if id < 2 || id >= pages || depth == maxDepth {
		return damaged(id, "the page is out of range")
	}
	node, err := t.read(id, t.PageSize, depth)
	if err != nil {
		return err
	}
	span := 1 + uint64(order.Uint32(node[12:]))
	if id+span > pages || int64(span)*t.PageSize > maxNode {
		return damaged(id, "the page is too long")
	}
	for i := range span {
		if t.seen[id+i] {
			return damaged(id+i, "the page is used twice")
		}
		t.seen[id+i] = true
	}
	if span > 1 {
		if node, err = t.read(id, int64(span)*t.PageSize, depth); err != nil {
			return err
		}
	}
	return t.node(id, node, low, high, depth)
}

func (t *tree) read(id uint64, size int64, depth int) ([]byte, error) {
	if int64(cap(t.buffers[depth])) < size {
		t.buffers[depth] = make([]byte, size)
	}
	b := t.buffers[depth][:size]
	if _, err := t.Data.ReadAt(b, int64(id)*t.PageSize); err != nil {
		return nil, fmt.Errorf("%w at page %d: %w", ErrDamaged, id, err)
	}
	return b, nil
}

func (t *tree) node(id uint64, node, low, high []byte, depth int) error {
	elements, branch, ok := parse(id, node)
	if !ok {
		return damaged(id, "the page is malformed")
	}
	for i, e := range elements {
		next := high
		if i+1 < len(elements) {
			next = elements[i+1].key
		}
		var err error
		switch {
		case bytes.Compare(e.key, low) < 0 || next != nil && bytes.Compare(e.key, next) >= 0:
			err = damaged(id, "the keys are out of order")
		case branch:
			err = t.page(e.child, e.key, next, depth+1)
		case e.flags != t.flags:
			err = damaged(id, "a record has the wrong flags")
		default:
			err = t.visit(e.key, e.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// element has a child in a branch, and flags and a value in a leaf.
type element struct {
	key, value []byte
	flags      uint32
	child      uint64
}

// parse wants the keys and values packed directly after the elements, which a wrong count or size upsets.
func parse(id uint64, node []byte) (elements []element, branch, ok bool) {
	if len(node) < pageHeaderSize || order.Uint64(node) != id {
		return nil, false, false
	}
	flags, count := order.Uint16(node[8:]), int64(order.Uint16(node[10:]))
	branch = flags == branchPage
	end := pageHeaderSize + count*elementSize
	if !branch && flags != leafPage || branch && count == 0 || end > int64(len(node)) {
		return nil, false, false
	}
	for i := range count {
		at := pageHeaderSize + i*elementSize
		field := func(n int64) int64 { return int64(order.Uint32(node[at+4*n:])) }
		e, offset, keySize, valueSize := element{flags: uint32(field(0))}, field(1), field(2), field(3)
		if branch {
			e, offset, keySize, valueSize = element{child: order.Uint64(node[at+8:])}, field(0), field(1), 0
		}
		if at+offset != end || keySize == 0 || end+keySize+valueSize > int64(len(node)) {
			return nil, false, false
		}
		e.key, e.value = node[end:end+keySize], node[end+keySize:end+keySize+valueSize]
		end += keySize + valueSize
		elements = append(elements, e)
	}
	// An inline bucket has no slack, so this also finds a count that has become zero.
	return elements, branch, id != 0 || end == int64(len(node))
}

func damaged(page uint64, what string) error {
	return fmt.Errorf("%w at page %d: %s", ErrDamaged, page, what)
}
