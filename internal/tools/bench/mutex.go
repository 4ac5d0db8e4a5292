package bench

import (
	"runtime"
	"sync"
)

// spinCount is the number of attempts between two yields. It outlasts a typical critical section.
const spinCount = 64

// spinMutex never puts a waiter to sleep. A sync.Mutex that one goroutine has awaited for 1 ms passes from sleeper to sleeper,
// at one wake-up each. With two acquisitions per payment, that limited a generator to 55,000 payments/s, and the queue never emptied.
type spinMutex struct{ mutex sync.Mutex }

// Lock implements sync.Locker.
func (m *spinMutex) Lock() {
	for attemptCount := 1; !m.mutex.TryLock(); attemptCount++ {
		if attemptCount%spinCount == 0 {
			runtime.Gosched()
		}
	}
}

// Unlock implements sync.Locker.
func (m *spinMutex) Unlock() { m.mutex.Unlock() }
