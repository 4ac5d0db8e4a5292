package webhook

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const (
	baseStateFormatVersion = 1
	// stateFormatVersion is written only while deferred messages are beside the file, which df36867a would not deliver.
	stateFormatVersion = 2
)

// endpointState is the file of one endpoint.
type endpointState struct {
	FormatVersion int         `json:"formatVersion"`
	GenesisHash   common.Hash `json:"genesisHash"`
	// Delivered ascends from the block before the endpoint's first to the newest whose messages are all acknowledged.
	// The distances grow with age, so a few dozen positions locate a replaced block of any age.
	Delivered []finalchain.Position `json:"delivered"`
	// InProgress is a later block of which the endpoint may have got messages, or nil.
	InProgress    *finalchain.Position `json:"inProgress,omitempty"`
	ConfigChanges []chain.ConfigChange `json:"configChanges,omitempty"`
}

// readState returns a state without positions if the file does not exist.
func readState(path string, genesisHash common.Hash) (*endpointState, error) {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &endpointState{GenesisHash: genesisHash}, nil
	}
	if err != nil {
		return nil, err
	}
	state := new(endpointState)
	err = strictjson.Unmarshal(contents, state)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case state.FormatVersion < 1 || state.FormatVersion > stateFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected 1 to %d", path, state.FormatVersion, stateFormatVersion)
	case state.GenesisHash != genesisHash:
		return nil, fmt.Errorf("%s is of another chain: its genesis hash is %s, expected %s",
			path, state.GenesisHash, genesisHash)
	case len(state.Delivered) == 0:
		return nil, fmt.Errorf("%s has no delivered block", path)
	}
	return state, nil
}

func (s *endpointState) writeFile(path string) error {
	return diskio.WriteFile(path, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(s) })
}

func (s *endpointState) getPosition() finalchain.Position { return s.Delivered[len(s.Delivered)-1] }

// addPosition appends position, and drops each older one whose neighbours are nearer to each other than to position.
func (s *endpointState) addPosition(position finalchain.Position) {
	s.Delivered = append(s.Delivered, position)
	for index := len(s.Delivered) - 2; index > 0; index-- {
		older, newer := s.Delivered[index-1].Number, s.Delivered[index+1].Number
		if newer-older <= position.Number-newer {
			s.Delivered = slices.Delete(s.Delivered, index, index+1)
		}
	}
	if s.InProgress != nil && s.InProgress.Number <= position.Number {
		s.InProgress = nil
	}
}
