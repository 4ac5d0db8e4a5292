// Package schedule generates fault schedules, keeps them inside the documented fault model, and applies them.
package schedule

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// Kind names a fault. The README describes how each is applied and undone.
type Kind string

// Kinds of faults.
const (
	Kill          Kind = "kill"
	Stop          Kind = "stop"
	Pause         Kind = "pause"
	PowerLoss     Kind = "power_loss"
	Wipe          Kind = "wipe"
	Replace       Kind = "replace"
	OldDisk       Kind = "old_disk"
	CorruptDisk   Kind = "corrupt_disk"
	SlowDisk      Kind = "slow_disk"
	FullDisk      Kind = "full_disk"
	CPUStarvation Kind = "cpu_starvation"
	ClockStep     Kind = "clock_step"
	Cut           Kind = "cut"
	CutOneWay     Kind = "cut_one_way"
	Delay         Kind = "delay"
	Loss          Kind = "loss"
	Freeze        Kind = "freeze"
)

// DevnetKinds are the faults that NewDevnetExecutor can apply.
var DevnetKinds = []Kind{Kill, Stop, Pause, Wipe, Cut, CutOneWay, Delay, Loss, Freeze, CorruptDisk}

// AllKinds adds the faults that need separate machines.
var AllKinds = append(slices.Clone(DevnetKinds), PowerLoss, Replace, OldDisk, SlowDisk, FullDisk, CPUStarvation, ClockStep)

// IsDiskLoss reports whether the fault destroys data that a node had synced.
func (k Kind) IsDiskLoss() bool { return k == Wipe || k == Replace || k == OldDisk || k == CorruptDisk }

// IsExit reports whether the fault ends the process. A corrupt disk is changed under a running process.
func (k Kind) IsExit() bool {
	return k == Kill || k == Stop || k == PowerLoss || k.IsDiskLoss() && k != CorruptDisk
}

// IsLinkFault reports whether the fault acts on the links between Nodes and Peers.
func (k Kind) IsLinkFault() bool {
	return k == Cut || k == CutOneWay || k == Delay || k == Loss || k == Freeze
}

// Fault is one fault and its end, in milliseconds from the start of the load.
type Fault struct {
	ID    int      `json:"id"`
	Kind  Kind     `json:"kind"`
	Nodes []string `json:"nodes"`
	// Peers is the other side of a link fault. For a freeze, it is all producers and brokers.
	Peers             []string `json:"peers,omitempty"`
	Value             int      `json:"value,omitempty"`
	StartMilliseconds int64    `json:"startMilliseconds"`
	EndMilliseconds   int64    `json:"endMilliseconds"`
}

// HasLink reports whether the fault acts on the link between the two nodes, in either direction.
func (f Fault) HasLink(first, second string) bool {
	return first != second && (slices.Contains(f.Nodes, first) && slices.Contains(f.Peers, second) ||
		slices.Contains(f.Nodes, second) && slices.Contains(f.Peers, first))
}

// IsOnStorage reports whether the fault is an outage of the object storage.
func (f Fault) IsOnStorage() bool { return slices.Contains(f.Nodes, record.Storage) }

func (f Fault) overlaps(other Fault, margin time.Duration) bool {
	return f.StartMilliseconds < other.EndMilliseconds+margin.Milliseconds() && other.StartMilliseconds < f.EndMilliseconds+margin.Milliseconds()
}

// Actions of a Step.
const (
	ActionApply = "apply"
	ActionUndo  = "undo"
)

// Step is a line of the fault log. The action took effect between StartedAt and FinishedAt, in Unix nanoseconds.
type Step struct {
	Action     string `json:"action"`
	Fault      Fault  `json:"fault"`
	StartedAt  int64  `json:"startedAt"`
	FinishedAt int64  `json:"finishedAt"`
	// SkipReason is set if the guard refused the fault. It was then neither applied nor undone.
	SkipReason string `json:"skipReason,omitempty"`
	Error      string `json:"error,omitempty"`
}
