package schedule

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// commandTimeout allows for the replacement of a machine.
const commandTimeout = 5 * time.Minute

// Executor returns the command line that performs an action. The command must return when the action is in force.
type Executor func(action string, fault Fault) ([]string, error)

// NewCommandExecutor runs `program ACTION KIND NODES PEERS VALUE`, with the names joined by commas.
func NewCommandExecutor(program string) Executor {
	return func(action string, fault Fault) ([]string, error) {
		return []string{program, action, string(fault.Kind), strings.Join(fault.Nodes, ","), strings.Join(fault.Peers, ","), strconv.Itoa(fault.Value)}, nil
	}
}

// NewDevnetExecutor runs `zanzibar devnet fault`, and `audit corrupt` for a corrupt disk.
func NewDevnetExecutor(executable, auditExecutable, devnetDirectory string) Executor {
	return func(action string, fault Fault) ([]string, error) {
		if !slices.Contains(DevnetKinds, fault.Kind) {
			return nil, fmt.Errorf("the devnet has no fault %q, only %v", fault.Kind, DevnetKinds)
		}
		nodes, peers := strings.Join(fault.Nodes, ","), strings.Join(fault.Peers, ",")
		arguments := []string{string(fault.Kind), nodes}
		switch {
		case fault.Kind == CorruptDisk && action == ActionUndo:
			return []string{"true"}, nil
		case fault.Kind == CorruptDisk:
			return []string{auditExecutable, "corrupt", filepath.Join(devnetDirectory, "nodes", nodes, "data")}, nil
		case action == ActionUndo && fault.Kind.IsLinkFault():
			arguments = []string{"heal", nodes, peers}
		case action == ActionUndo && fault.Kind == Pause:
			arguments[0] = "resume"
		case action == ActionUndo:
			arguments[0] = "start"
		case fault.Kind == Cut:
			arguments = append(arguments, peers)
		case fault.Kind == CutOneWay:
			arguments = []string{"cut", "--one-way", nodes, peers}
		case fault.Kind == Delay || fault.Kind == Loss:
			arguments = append(arguments, peers, strconv.Itoa(fault.Value))
		}
		return append([]string{executable, "devnet", "fault", "--dir", devnetDirectory}, arguments...), nil
	}
}

// RouteStorageFaults returns an executor that gives the faults of the object storage to storage, and the rest to nodes.
func RouteStorageFaults(storage, nodes Executor) Executor {
	return func(action string, fault Fault) ([]string, error) {
		if fault.IsOnStorage() {
			return storage(action, fault)
		}
		return nodes(action, fault)
	}
}

// applier runs a schedule. Commands take time, so a fault can last longer than scheduled. Each fault therefore passes
// the guard again at its real start, against the faults that are active and the real times of those that have ended.
// A fault that is refused is skipped, never postponed.
type applier struct {
	plan     record.Plan
	executor Executor
	writer   *record.Writer
	mutex    sync.Mutex
	started  map[int]Fault // With real times. An active fault ends at the end of the load.
}

// Apply runs the faults from the start time of the plan in directory, and logs them there.
// If ctx ends, it undoes the active faults before it returns.
func Apply(ctx context.Context, directory string, faults []Fault, executor Executor) error {
	plan, err := record.ReadJSON[record.Plan](filepath.Join(directory, record.PlanFile))
	if err != nil {
		return err
	}
	if err := Validate(plan.Cluster, faults, plan.Duration); err != nil {
		return err
	}
	for _, fault := range faults {
		if _, err := executor(ActionApply, fault); err != nil {
			return err
		}
	}
	writer, err := record.CreateWriter(filepath.Join(directory, "faults"))
	if err != nil {
		return err
	}
	a := &applier{plan: plan, executor: executor, writer: writer, started: map[int]Fault{}}
	var group sync.WaitGroup
	errs := make([]error, len(faults))
	for index, fault := range faults {
		group.Go(func() { errs[index] = a.runFault(ctx, fault) })
	}
	group.Wait()
	return errors.Join(append(errs, ctx.Err(), writer.Close())...)
}

func (a *applier) getElapsedMilliseconds() int64 {
	return time.Duration(record.Now() - a.plan.StartAt).Milliseconds()
}

func (a *applier) sleepUntil(ctx context.Context, milliseconds int64) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(milliseconds-a.getElapsedMilliseconds()) * time.Millisecond):
	}
}

func (a *applier) runFault(ctx context.Context, fault Fault) error {
	if a.sleepUntil(ctx, fault.StartMilliseconds); ctx.Err() != nil {
		return nil
	}
	err := CheckLiveState(ctx, a.plan.Cluster, fault)
	if err == nil {
		err = a.reserveFault(fault)
	}
	if err != nil {
		a.writer.AppendJSON(record.FaultsFile, Step{Action: ActionApply, Fault: fault, StartedAt: record.Now(), SkipReason: err.Error()})
		return nil
	}
	applyError := a.runStep(ActionApply, fault)
	a.sleepUntil(ctx, fault.EndMilliseconds)
	undoError := a.runStep(ActionUndo, fault)
	if undoError == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		// The margins already allow reuseMargin for an undo.
		fault.EndMilliseconds = max(fault.EndMilliseconds, a.getElapsedMilliseconds()-reuseMargin.Milliseconds())
		a.started[fault.ID] = fault
	}
	return errors.Join(applyError, undoError)
}

func (a *applier) reserveFault(fault Fault) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if elapsed := a.getElapsedMilliseconds(); elapsed >= fault.EndMilliseconds {
		return fmt.Errorf("its end passed %d ms ago", elapsed-fault.EndMilliseconds)
	}
	if err := validateAddition(a.plan.Cluster, slices.Collect(maps.Values(a.started)), fault, a.plan.Duration); err != nil {
		return err
	}
	fault.EndMilliseconds = a.plan.Duration.Milliseconds()
	a.started[fault.ID] = fault
	return nil
}

func (a *applier) runStep(action string, fault Fault) error {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	step := Step{Action: action, Fault: fault, StartedAt: record.Now()}
	arguments, err := a.executor(action, fault)
	if err == nil {
		if output, commandError := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); commandError != nil {
			err = fmt.Errorf("%v: %w: %s", arguments, commandError, output)
		}
	}
	if step.FinishedAt = record.Now(); err != nil {
		step.Error = err.Error()
	}
	a.writer.AppendJSON(record.FaultsFile, step)
	return err
}
