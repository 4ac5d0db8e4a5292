//go:build !linux

package affinity

import (
	"context"
	"errors"
	"fmt"
)

// Run fails, because only Linux binds a thread to CPUs.
func Run(context.Context, []int) error {
	return fmt.Errorf("CPU affinity needs Linux: %w", errors.ErrUnsupported)
}
