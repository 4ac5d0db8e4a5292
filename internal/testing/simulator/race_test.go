//go:build race

package simulator

const isRaceEnabled = true
