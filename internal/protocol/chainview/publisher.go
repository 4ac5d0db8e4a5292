package chainview

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// BlockPublisher is a Backend in a process that may seal. Its own blocks reach clients without waiting for a View.
type BlockPublisher interface {
	// GetPublishedBlock returns the newest block that this process sealed, or nil if there is none or a final block
	// has replaced it, and a channel that is closed when the answer changes.
	GetPublishedBlock() (*chain.Block, <-chan struct{})
	// IsPublishedBlockCurrent reports whether that block is at most 1.5 intervals old, and above every block that this
	// process knows to be final.
	IsPublishedBlockCurrent() bool
}

// GetPublishedBlock is that method of a backend that is a BlockPublisher. For any other it returns nil twice.
func GetPublishedBlock(backend Backend) (*chain.Block, <-chan struct{}) {
	if publisher, isPublisher := backend.(BlockPublisher); isPublisher {
		return publisher.GetPublishedBlock()
	}
	return nil, nil
}

// GetPublishedSeal returns the seal of the result of GetPublishedBlock, or nil.
func GetPublishedSeal(backend Backend) (*chain.Entry, <-chan struct{}) {
	block, changed := GetPublishedBlock(backend)
	if block == nil {
		return nil, changed
	}
	return block.SealEntry(), changed
}

// GetCurrentSoloBlock returns the result of GetPublishedBlock if it is a current solo block, or else nil.
func GetCurrentSoloBlock(backend Backend) *chain.Block {
	publisher, isPublisher := backend.(BlockPublisher)
	if !isPublisher || !publisher.IsPublishedBlockCurrent() {
		return nil
	}
	block, _ := publisher.GetPublishedBlock()
	if block == nil || !block.SealEntry().Solo {
		return nil
	}
	return block
}
