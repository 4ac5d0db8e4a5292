package bench

import (
	"math"
	"testing"
	"time"
)

func TestRampUpRaisesRateLinearly(t *testing.T) {
	workload := Workload{Rate: 1000, RampUpDuration: 10 * time.Second}
	for elapsed, expected := range map[time.Duration]float64{0: 100, 5 * time.Second: 550, 10 * time.Second: 1000, time.Minute: 1000} {
		if actual := workload.getRate(elapsed); math.Round(actual) != expected {
			t.Errorf("getRate(%v) is %v, expected %v", elapsed, actual, expected)
		}
	}
}
