package transport

import (
	"bytes"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// SetMessageVersions makes c those of another release.
func (c *Credentials) SetMessageVersions(oldest, newest int) { c.setMessageVersions(oldest, newest) }

// WriteFrame writes a frame with any payload to the link to remote.
func (m *Mesh) WriteFrame(remote wire.Address, payload []byte) error {
	current := m.getLink(remote)
	current.writer.Lock()
	defer current.writer.Unlock()
	var buffer bytes.Buffer
	AppendFrame(&buffer, payload)
	return current.flush(&buffer)
}
