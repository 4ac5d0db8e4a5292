package heap

import (
	"fmt"
	"os"
	"strconv"
)

// peakRateVariable names the chain's payments per second for which a node maps its heap at the start.
//
// In a virtual machine the first access to a MiB may take 4 ms, and a step to 300,000 payments/s collapses without it.
// It is unset by default, because an idle node would hold that memory too. Set it where the load may rise within
// seconds to more than about 100,000 payments/s. See journal/heap.md.
const peakRateVariable = "ZANZIBAR_PEAK_RATE"

// The heap of a node, for each payment per second of the chain.
const (
	ProducerBytesPerRate = 4000
	GatewayBytesPerRate  = 2700
	BrokerBytesPerRate   = 1000
)

// GetPeakBytes returns the heap that bytesPerRate gives at the rate in peakRateVariable, or 0 if that is unset.
func GetPeakBytes(bytesPerRate uint64) (uint64, error) {
	text := os.Getenv(peakRateVariable)
	if text == "" {
		return 0, nil
	}
	rate, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%s is %q, expected a whole number of payments per second", peakRateVariable, text)
	}
	return rate * bytesPerRate, nil
}
