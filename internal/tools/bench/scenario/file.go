// Package scenario runs timed faults beside a benchmark, proves that they took effect, and compares
// the results with targets. docs/bench.md has an example of the file format.
package scenario

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

//go:embed files/*.toml
var builtInFiles embed.FS

// Duration is a time in a scenario file, such as "250ms".
type Duration struct {
	time.Duration
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err == nil && d.Duration < 0 {
		return fmt.Errorf("duration %s is negative", text)
	}
	return err
}

// Scenario is the contents of a scenario file.
type Scenario struct {
	Name        string `toml:"-"`
	Description string `toml:"description"`
	// ProducerCount, unless it is 0, is the only number of producers with which the steps have their effects.
	ProducerCount int `toml:"producers"`
	// LightGatewayCount is the number of light gateways for which the steps are written.
	LightGatewayCount int `toml:"light_gateways"`
	// MaxRoundTrip is the chain's setting for which the targets are written, or 0 for the default.
	MaxRoundTrip Duration `toml:"max_round_trip"`
	// Outage is the length of the scenario's long fault, which a caller may change.
	Outage Duration `toml:"outage"`
	// Repeats makes the steps run again and again until Outage has passed.
	Repeats bool `toml:"repeat"`
	// Workload maps flags of "zanzibar bench" to values.
	Workload map[string]any `toml:"workload"`
	Steps    []Step         `toml:"step"`
	Targets  Targets        `toml:"targets"`
}

// Step waits, applies at most one action, and then looks for its effects.
type Step struct {
	// Wait counts from the previous action, or from the start of the load.
	Wait           Duration `toml:"wait"`
	WaitsForOutage bool     `toml:"wait_outage"`
	// AfterSeal, if set, also waits for the next seal and then for this long. With IsBeforeHandover,
	// that seal opens the last block of a turn.
	AfterSeal        *Duration `toml:"after_seal"`
	IsBeforeHandover bool      `toml:"before_handover"`
	// Action is the arguments of "zanzibar devnet fault".
	Action string `toml:"action"`
	// Expect names effects that must be observed.
	Expect []string `toml:"expect"`
	// Within, if set, is a target for the time from the start of the action until all of Expect has been observed.
	Within *Duration `toml:"within"`
	// IsMeasured makes the action a starting point for the recovery targets.
	IsMeasured bool `toml:"measure"`
}

// List returns the built-in scenarios, ordered by name.
func List() ([]*Scenario, error) {
	entries, err := builtInFiles.ReadDir("files")
	if err != nil {
		return nil, err
	}
	scenarios := make([]*Scenario, len(entries))
	for index, entry := range entries {
		if scenarios[index], err = Load(strings.TrimSuffix(entry.Name(), ".toml")); err != nil {
			return nil, err
		}
	}
	return scenarios, nil
}

// Load reads the built-in scenario called name, or else the file at that path.
func Load(name string) (*Scenario, error) {
	contents, err := builtInFiles.ReadFile("files/" + name + ".toml")
	if err != nil {
		contents, err = os.ReadFile(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is neither a built-in scenario nor a file (see --scenario list)", name)
	} else if err != nil {
		return nil, err
	}
	scenario, err := Parse(contents)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	scenario.Name = name
	return scenario, nil
}

// Parse decodes and validates a scenario file.
func Parse(contents []byte) (*Scenario, error) {
	scenario := new(Scenario)
	if err := config.DecodeTOML(contents, scenario); err != nil {
		return nil, err
	}
	if len(scenario.Steps) == 0 {
		return nil, errors.New("there is no [[step]]")
	}
	if scenario.ProducerCount != 0 {
		if err := membership.CheckOfferedSize(scenario.ProducerCount); err != nil {
			return nil, fmt.Errorf("producers %w", err)
		}
	}
	for index, step := range scenario.Steps {
		if err := step.validate(); err != nil {
			return nil, fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return scenario, nil
}

// addedSelectors matches the selectors that a scenario has and "zanzibar devnet fault" has not.
var addedSelectors = regexp.MustCompile(`last-leader|(second-)?(successor|predecessor)|[a-z]+-\d+\.\.\d+`)

func (s *Step) validate() error {
	for _, name := range s.Expect {
		if effects[name].isObserved == nil {
			return fmt.Errorf("expect names %q, expected one of %s", name, strings.Join(listEffectNames(), ", "))
		}
	}
	if s.IsBeforeHandover && s.AfterSeal == nil {
		return errors.New("before_handover needs after_seal")
	}
	if s.Within != nil && (s.Action == "" || len(s.Expect) == 0) {
		return errors.New("within needs action and expect")
	}
	if s.Action == "" {
		return nil
	}
	_, err := devnet.ParseFault(strings.Fields(addedSelectors.ReplaceAllString(s.Action, "producers")))
	return err
}

// ApplyWorkload sets the flags that the scenario names, except those that the user has set.
func (s *Scenario) ApplyWorkload(flags *pflag.FlagSet) error {
	for name, value := range s.Workload {
		if flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, fmt.Sprint(value)); err != nil {
			return fmt.Errorf("scenario %s: workload: %w", s.Name, err)
		}
	}
	return nil
}
