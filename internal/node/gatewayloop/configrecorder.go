package gatewayloop

import (
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// configRecorder is an archiver that adds the changes of each final block to a verifier, before the archive can sign a later block.
type configRecorder struct {
	replica.Archiver
	final *chain.Verifier
}

func (r configRecorder) Append(block *chain.Block) {
	for _, entry := range block.Entries {
		if change := entry.ConfigChange(); change != nil {
			known := r.final.GetSchedule().Changes
			r.final.SetChanges(append(known[:len(known):len(known)], *change))
		}
	}
	r.Archiver.Append(block)
}
