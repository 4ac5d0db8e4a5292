package devnettest

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBasePortsAvoidTheEphemeralRange(t *testing.T) {
	assert.Equal(t, []int{20_000, 21_000, 61_000, 62_000, 63_000, 64_000}, listBasePorts(22_000, 60_999))
	assert.Equal(t, 33_000, listBasePorts(16_384, 32_767)[0])
	assert.Empty(t, listBasePorts(1024, 65_535))
}
