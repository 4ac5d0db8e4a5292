package config

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

// CheckHistoryURL accepts the empty string, which stands for no object storage.
func CheckHistoryURL(rawURL string) error {
	if rawURL == "" {
		return nil
	}
	if _, err := objectstore.Open(rawURL); err != nil {
		return fmt.Errorf("field history_url: %w", err)
	}
	return nil
}

// OpenHistory returns the object storage of a producer, and fails if it has none. It makes no request.
func (n *Node) OpenHistory() (*coldstore.Store, error) {
	if n.HistoryURL == "" {
		return nil, fmt.Errorf("the configuration of %s has no history_url", n.ID)
	}
	return coldstore.Open(n.HistoryURL, n.Genesis)
}
