// Package storeid names a store. Each shard of a cluster is one store.
//
// An address does not say which store answers there, since machines and addresses are reused.
// So a store gets an id when it is founded, and every link to it is checked against that id.
package storeid

import (
	"fmt"
	"math/rand/v2"
	"strconv"
)

// digits is the length of an ID as text.
const digits = 16

// ID names a store for its whole life. Zero means that no store is named.
type ID uint64

// New draws an ID at random.
func New() ID { return ID(rand.Uint64() | 1) }

// Parse reads an ID in the form that String gives.
func Parse(text string) (ID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != digits || id == 0 {
		return 0, fmt.Errorf("%q is not a store's id, which is %d hexadecimal digits and not zero", text, digits)
	}
	return ID(id), nil
}

// UnmarshalText lets an ID be a flag.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = Parse(string(text))
	return err
}

// MarshalText lets an ID travel as JSON. Zero must be left out, since it cannot be read back.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id ID) String() string { return fmt.Sprintf("%0*x", digits, uint64(id)) }

// Conflicts reports whether both IDs name a store, and not the same one.
func (id ID) Conflicts(other ID) bool { return id != 0 && other != 0 && id != other }
