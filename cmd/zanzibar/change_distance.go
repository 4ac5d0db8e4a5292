package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	maxRoundTripUsage   = "greatest round trip between distant sites, as a `duration` such as 150ms"
	leaderPriorityUsage = "`list` of one priority for each producer, such as 1,1,0; the greatest take turns"
)

func parseLeaderPriorities(list string) (priorities []uint64, _ error) {
	for field := range strings.SplitSeq(list, ",") {
		priority, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("--leader-priority is %.80q, expected decimal integers such as 1,1,0", list)
		}
		priorities = append(priorities, priority)
	}
	return priorities, nil
}

func buildLeaderPriorityChange(schedule chain.Schedule, height uint64, list string) (*chain.ConfigChange, error) {
	priorities, err := parseLeaderPriorities(list)
	if err != nil {
		return nil, err
	}
	value, err := schedule.Genesis.EncodeLeaderPriorities(priorities)
	if err != nil {
		return nil, fmt.Errorf("--leader-priority %w", err)
	}
	return schedule.NewChange(height, chain.SettingLeaderPriority, 0, value), nil
}

func buildMaxRoundTripChange(
	schedule chain.Schedule, height uint64, roundTrip time.Duration,
) (*chain.ConfigChange, error) {
	milliseconds, err := chain.ConvertMaxRoundTrip(roundTrip)
	if err != nil {
		return nil, fmt.Errorf("--max-round-trip %w", err)
	}
	return schedule.NewChange(height, chain.SettingMaxRoundTrip, 0, chain.EncodeInteger(milliseconds)), nil
}
