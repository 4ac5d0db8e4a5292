package chainview

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// SealPublisher is a Backend in a process that may seal. Its own seals reach clients without waiting for a View.
type SealPublisher interface {
	// GetPublishedSeal returns the newest seal that this process wrote, or nil if there is none or a final block
	// has replaced it, and a channel that is closed when the answer changes.
	GetPublishedSeal() (*chain.Entry, <-chan struct{})
}

// GetPublishedSeal is that method of a backend that is a SealPublisher. For any other it returns nil twice.
func GetPublishedSeal(backend Backend) (*chain.Entry, <-chan struct{}) {
	if publisher, isPublisher := backend.(SealPublisher); isPublisher {
		return publisher.GetPublishedSeal()
	}
	return nil, nil
}
