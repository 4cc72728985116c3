package rtc

import (
	"runtime"
	"sync"
	"weak"
)

// memo lets a gateway's calls share a message that never changes, and a value that is made from it. Each key
// has one message, the newest, and is forgotten once no call holds that. Its zero value is ready.
type memo[K comparable, M, V any] struct {
	// known has a *remembered for each key.
	known sync.Map
}

type remembered[M, V any] struct {
	held  weak.Pointer[M]
	value V
}

// find returns the key's message and its value, if that is m or the same as m. Otherwise m takes its place. Same may be given nil.
func (all *memo[K, M, V]) find(key K, m *M, same func(a, b *M) bool, build func() V) (*M, V) {
	if entry, found := all.known.Load(key); found {
		known := entry.(*remembered[M, V])
		if held := known.held.Value(); held == m || same(held, m) {
			return held, known.value
		}
	}
	newest := &remembered[M, V]{weak.Make(m), build()}
	all.known.Store(key, newest)
	runtime.AddCleanup(m, func(key K) { all.known.CompareAndDelete(key, newest) }, key)
	return m, newest.value
}
