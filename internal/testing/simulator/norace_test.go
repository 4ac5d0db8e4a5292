//go:build !race

package simulator

const isRaceEnabled = false
