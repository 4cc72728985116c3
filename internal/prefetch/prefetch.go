// Package prefetch asks the processor for memory that will be needed soon, and
// does not wait for it. It reads nothing, so it changes only how long things take.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Value fetches all of *p, which may be nil.
func Value[T any](p *T) { span(unsafe.Pointer(p), unsafe.Sizeof(*p)) } //nolint:gosec // Never read.

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		span(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0])) //nolint:gosec // Never read.
	}
}

// Dynamic is Value for a pointer that an interface holds. It ignores any other value.
func Dynamic(p any) {
	if v := reflect.ValueOf(p); v.Kind() == reflect.Pointer {
		span(v.UnsafePointer(), v.Type().Elem().Size())
	}
}
