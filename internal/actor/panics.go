package actor

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
)

// Together handles items side by side. A panic is passed on to the caller.
func Together[T any](items []T, handle func(int, T)) {
	if len(items) == 1 {
		handle(0, items[0])
		return
	}
	var all sync.WaitGroup
	failures := make([]error, len(items))
	for i, item := range items {
		all.Go(func() {
			defer func() {
				if cause := recover(); cause != nil {
					failures[i] = Panicked(cause)
				}
			}()
			handle(i, item)
		})
	}
	all.Wait()
	if err := errors.Join(failures...); err != nil {
		panic(err)
	}
}

// Panicked describes what recover returned, with the stack.
func Panicked(cause any) error { return fmt.Errorf("panic: %v\n%s", cause, debug.Stack()) }
