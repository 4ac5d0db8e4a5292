package transport

import (
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// laneArchive stands for the archive's HTTP service where a lane selects the protocol.
const laneArchive wire.Lane = 0

var lanes = []wire.Lane{laneArchive, wire.LanePeer, wire.LaneLog, wire.LaneClient}

// applicationProtocol is one ALPN identifier. It names the message version, the chain and the lane, so the TLS
// handshake fails between nodes of two chains, and between nodes that share no message version.
type applicationProtocol struct {
	identifier     string
	lane           wire.Lane
	messageVersion int
}

// setMessageVersions makes c offer the versions from newest down to oldest. A TLS server selects the first of its own
// identifiers that the client offers, so a link has the newest version that both sides speak.
func (c *Credentials) setMessageVersions(oldest, newest int) {
	c.protocols = nil
	for version := newest; version >= oldest; version-- {
		for _, lane := range lanes {
			laneName := lane.String()
			if lane == laneArchive {
				laneName = "archive"
			}
			identifier := fmt.Sprintf("zanzibar/%d/%x/%s", version, c.genesisHash[:16], laneName)
			c.protocols = append(c.protocols, applicationProtocol{identifier, lane, version})
		}
	}
}

// listIdentifiers returns the ALPN identifiers of the selected lanes, the newest version first.
func (c *Credentials) listIdentifiers(selected ...wire.Lane) []string {
	var identifiers []string
	for _, protocol := range c.protocols {
		if slices.Contains(selected, protocol.lane) {
			identifiers = append(identifiers, protocol.identifier)
		}
	}
	return identifiers
}

// findProtocol returns the first protocol of c that is among identifiers.
func (c *Credentials) findProtocol(identifiers ...string) (_ applicationProtocol, isFound bool) {
	for _, protocol := range c.protocols {
		if slices.Contains(identifiers, protocol.identifier) {
			return protocol, true
		}
	}
	return applicationProtocol{}, false
}

// SelectsLane reports whether a client that offers these ALPN identifiers gets a connection on lane.
func (c *Credentials) SelectsLane(offered []string, lane wire.Lane) bool {
	protocol, isFound := c.findProtocol(offered...)
	return isFound && protocol.lane == lane
}

// GetMessageVersion returns the message version of the link to remote, or 0 if there is no link.
func (m *Mesh) GetMessageVersion(remote wire.Address) int {
	if current := m.getLink(remote); current != nil {
		return current.messageVersion
	}
	return 0
}
