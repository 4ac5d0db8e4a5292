// Package changefile reads and writes files of configuration changes. Such a file is a JSON array from the first change
// of a chain on, as zanzibar_getConfigChanges returns it, so it can be checked with the genesis alone. In a proposal,
// the last change may still lack approvals.
package changefile

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// PublishedName is the name of the file beside a genesis file from which proof verifiers take the changes by default.
const PublishedName = "changes.json"

// Read returns the unverified changes in the file at path.
func Read(path string) ([]chain.ConfigChange, error) {
	contents, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var changes []chain.ConfigChange
	if err := strictjson.Unmarshal(contents, &changes); err != nil {
		return nil, fmt.Errorf("%s is not a JSON array of configuration changes: %w", path, err)
	}
	return changes, nil
}

// Encode writes the contents of a file.
func Encode(writer io.Writer, changes []chain.ConfigChange) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	return encoder.Encode(append([]chain.ConfigChange{}, changes...))
}

// Write atomically and durably replaces the file at path.
func Write(path string, changes []chain.ConfigChange) error {
	return diskio.WriteFile(path, func(file io.Writer) error { return Encode(file, changes) })
}

// Proposal is a valid next change, whose approvals are not checked, with the verified changes before it.
type Proposal struct {
	Earlier chain.Schedule
	Change  *chain.ConfigChange
}

// ReadProposal reads a file whose last change is the proposed one.
func ReadProposal(path string, genesis *chain.Genesis) (*Proposal, error) {
	changes, err := Read(path)
	if err != nil {
		return nil, err
	}
	if len(changes) == 0 {
		return nil, fmt.Errorf("%s holds no change", path)
	}
	proposal := &Proposal{Change: &changes[len(changes)-1]}
	if proposal.Earlier, err = (chain.Schedule{Genesis: genesis}).Merge(changes[:len(changes)-1]); err == nil {
		err = proposal.Earlier.ValidateProposal(proposal.Change)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return proposal, nil
}

// ListChanges returns the contents of the proposal's file.
func (p *Proposal) ListChanges() []chain.ConfigChange {
	return append(append([]chain.ConfigChange{}, p.Earlier.Changes...), *p.Change)
}
