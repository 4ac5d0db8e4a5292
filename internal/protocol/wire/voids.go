package wire

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// noticeBytes is the size estimate of a void notice.
const noticeBytes = 56

// VoidNotices passes notices that a follower has derived from final void marks toward the leader, which may lack the voided batches.
type VoidNotices struct {
	Notices []chain.Notice `proto:"1"`
}

func (*VoidNotices) isMessage() {}
