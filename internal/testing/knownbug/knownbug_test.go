package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureCounter struct {
	*testing.T
	failureCount int
}

func (c *failureCounter) Errorf(string, ...any) { c.failureCount++ }

func TestExpectFailureFailsOnlyOnceTheBugIsGone(t *testing.T) {
	counter := &failureCounter{T: t}
	ExpectFailure(counter, "example-1", func() error { return errors.New("wrong answer") })
	require.Zero(t, counter.failureCount)
	ExpectFailure(counter, "example-1", func() error { return nil })
	require.Equal(t, 1, counter.failureCount)
}
