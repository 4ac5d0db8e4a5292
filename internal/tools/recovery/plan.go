package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

const (
	// PlanFormatVersion is the version of the plan file.
	PlanFormatVersion = 2
	// PlanName is the name of that file in an evidence directory.
	PlanName = "plan.json"
)

// Statement is what the operator supplies for a plan. planner.Input explains the fields.
type Statement struct {
	Gateways        []string             `json:"gateways"`
	Changes         []chain.ConfigChange `json:"changes"`
	Lost            []string             `json:"lost"`
	Trusted         []string             `json:"trusted"`
	AcceptLossAfter *uint64              `json:"acceptLossAfter"`
	HasStorage      bool                 `json:"hasStorage"`
	OmitsStorage    bool                 `json:"omitsStorage"`
}

// planFile names all inputs of a plan, so that each producer computes it again and takes nothing on trust.
type planFile struct {
	FormatVersion uint64         `json:"formatVersion"`
	GenesisHash   common.Hash    `json:"genesisHash"`
	EvidenceFiles []string       `json:"evidenceFiles"`
	Statement     Statement      `json:"statement"`
	Report        planner.Report `json:"report"`
}

// ParseNodes parses node names.
func ParseNodes(names []string) ([]wire.NodeID, error) {
	nodes := make([]wire.NodeID, len(names))
	for index, name := range names {
		var err error
		if nodes[index], err = wire.ParseNodeID(name); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// WritePlan plans with all files of the directory, and stores the result there. A refusal leaves no plan file.
func (e Evidence) WritePlan(genesis *chain.Genesis, statement Statement) (*planner.Report, error) {
	path := filepath.Join(e.Directory, PlanName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names, err := evidencefile.ListNames(e.Directory)
	if err != nil {
		return nil, err
	}
	file := &planFile{
		FormatVersion: PlanFormatVersion, GenesisHash: genesis.ComputeHash(), EvidenceFiles: names,
		Statement: statement,
	}
	err = e.usePlan(genesis, file, func(plan *planner.Plan) error {
		file.Report = plan.Report
		return diskio.WriteFile(path, func(writer io.Writer) error {
			encoder := json.NewEncoder(writer)
			encoder.SetIndent("", "  ")
			return encoder.Encode(file)
		})
	})
	return &file.Report, err
}

func (e Evidence) readPlan(genesis *chain.Genesis) (*planFile, error) {
	path := filepath.Join(e.Directory, PlanName)
	contents, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w; run \"zanzibar recover plan\", and copy its directory here", err)
	}
	file := new(planFile)
	// A newer version may have fields that the strict decoding refuses.
	if json.Unmarshal(contents, file) == nil && file.FormatVersion != PlanFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, file.FormatVersion, PlanFormatVersion)
	}
	file = new(planFile)
	if err := strictjson.Unmarshal(contents, file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if expected := genesis.ComputeHash(); file.GenesisHash != expected {
		return nil, fmt.Errorf("%s has the genesis hash %s, expected %s", path, file.GenesisHash, expected)
	}
	return file, nil
}

// usePlan builds the plan for the inputs of file, and keeps its evidence files open while use runs.
func (e Evidence) usePlan(genesis *chain.Genesis, file *planFile, use func(*planner.Plan) error) error {
	statement := file.Statement
	input := &planner.Input{
		Genesis: genesis, Changes: statement.Changes, AcceptLossAfter: statement.AcceptLossAfter,
		HasStorage: statement.HasStorage, OmitsStorage: statement.OmitsStorage,
	}
	var gatewaysError, lostError, trustedError error
	input.Gateways, gatewaysError = ParseNodes(statement.Gateways)
	input.Lost, lostError = ParseNodes(statement.Lost)
	input.Trusted, trustedError = ParseNodes(statement.Trusted)
	if err := errors.Join(gatewaysError, lostError, trustedError); err != nil {
		return err
	}
	for _, name := range file.EvidenceFiles {
		opened, err := evidencefile.Open(e.Directory, name, genesis)
		if err != nil {
			return err
		}
		defer opened.Close()
		source := &planner.Source{
			Fence: opened.Fence, IsIntact: opened.IsIntact, Promised: opened.Promised, Accepted: opened.Accepted,
			Final: opened.Final, Snapshot: opened.Snapshot, Changes: opened.Changes, Certificates: opened.Certificates,
			FinalityCertificates: opened.FinalityCertificates, OldestBlock: opened.OldestBlock, Store: opened,
			FencedAt: opened.FencedAt, Blocks: opened.Blocks, IsStorage: opened.IsStorage,
			HasStorage: opened.HasStorage, HasFailedRead: opened.HasFailedRead,
			RetentionFloor: opened.RetentionFloor, RetentionBlocks: opened.RetentionBlocks,
		}
		if opened.Source != evidencefile.BackupSource {
			if source.Node, err = wire.ParseNodeID(opened.Source); err != nil || source.Node.Role == wire.RoleVerifier {
				return fmt.Errorf("%s is from %q, expected a producer, a broker, a gateway or a backup", name,
					opened.Source)
			}
		}
		input.Sources = append(input.Sources, source)
	}
	plan, err := planner.Build(input)
	if err != nil {
		return err
	}
	return use(plan)
}
