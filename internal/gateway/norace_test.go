//go:build !race

package gateway

const isRaceEnabled = false
