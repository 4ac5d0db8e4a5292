package shell

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// RecordFinalChanges adds the configuration changes of the next final block to Keys.Final.
func (p *Process) RecordFinalChanges(block *chain.Block) {
	for _, entry := range block.Entries {
		if change := entry.ConfigChange(); change != nil {
			p.Keys.Final.SetChanges(append(slices.Clip(p.Keys.Final.GetSchedule().Changes), *change))
		}
	}
}
