package chain

import (
	"errors"
	"fmt"
)

// ProtocolVersion selects the format of all that is signed, relayed or stored about a block. The genesis gives the
// first one, and a change of SettingProtocolVersion raises it. Schedule.GetProtocolVersion gives that of a block.
// Readers accept every supported version at all times, because each format names itself.
type ProtocolVersion uint64

// The protocol versions.
const (
	// ProtocolVersion1 has the entry formats 1 and 2, and statements that name no signer.
	ProtocolVersion1 ProtocolVersion = 1 + iota
	// ProtocolVersion2 has entry format 3, statements that name their signer and the producers, and changeable limits.
	ProtocolVersion2
	// ProtocolVersion3 records the memo of transferWithMemo in a transaction of type 0 to 2 where the calldata has it.
	ProtocolVersion3

	// MinProtocolVersion and MaxProtocolVersion bound the versions that this release supports.
	MinProtocolVersion = ProtocolVersion1
	MaxProtocolVersion = ProtocolVersion3
)

// ErrUnsupportedProtocolVersion reports a block that only another release can process. The node must stop.
var ErrUnsupportedProtocolVersion = errors.New("unsupported protocol version")

// CheckSupport returns an error unless this release supports v, the version of block.
func (v ProtocolVersion) CheckSupport(block uint64) error {
	if v < MinProtocolVersion || v > MaxProtocolVersion {
		return fmt.Errorf("%w: block %d has version %d, and this program supports %d to %d; "+
			"install a release that supports it",
			ErrUnsupportedProtocolVersion, block, v, MinProtocolVersion, MaxProtocolVersion)
	}
	return nil
}

// GetProtocolVersion returns the version of block.
func (s Schedule) GetProtocolVersion(block uint64) ProtocolVersion {
	initial := max(s.Genesis.ProtocolVersion, ProtocolVersion1)
	return ProtocolVersion(s.getInteger(SettingProtocolVersion, block, uint64(initial)))
}

// CheckProtocolSupport returns an error unless this release supports every past and future block of s.
func (s Schedule) CheckProtocolSupport() error {
	for index := range s.Changes {
		height := uint64(s.Changes[index].Height)
		if err := s.GetProtocolVersion(height).CheckSupport(height); err != nil {
			return err
		}
	}
	return nil
}

// GetProtocolVersion returns the version that the entry was written for.
func (h *EntryHeader) GetProtocolVersion() ProtocolVersion {
	return max(h.ProtocolVersion, ProtocolVersion1)
}

// GetRequiredVersion returns the protocol version that every node must support before the chain records c.
func (c *ConfigChange) GetRequiredVersion() ProtocolVersion {
	if c.Setting == SettingProtocolVersion && len(c.Value) == integerValueBytes {
		return ProtocolVersion(decodeInteger(c.Value))
	}
	return ProtocolVersion1
}
