// Package slice adds to the standard library's slices.
package slice

import "slices"

// Newest returns at most some number of elements from the end.
func Newest[T any](all []T, most int) []T { return all[max(len(all)-most, 0):] }

// Without removes every copy of an item, in place, and keeps the order of the rest.
func Without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
