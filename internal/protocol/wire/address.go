// Package wire defines the messages between nodes and their encoding.
//
// Delivery is best effort: a message may be lost, or reordered across a reconnection. Any message but
// Submit and Refusals may also be duplicated: a gateway counts those to know that no copy of a payment is in flight.
// A message is immutable once it has been sent.
//
// A link is a TLS 1.3 connection with the ALPN identifier zanzibar/VERSION/GENESIS/LANE, and takes the newest message
// version that both sides offer. GENESIS is the first 16 bytes of the hash of block 0, in hex. The lane archive carries
// HTTP. The lanes peer, log and client carry frames: a big-endian length (4 bytes) and at most 8 MiB. The first frame
// in each direction is a hello: incarnation (8), attempt (8), uptime in nanoseconds (8), verdict (1) and renewal flag
// (1). An empty frame is a keepalive. Any other is a type byte and a protobuf message of proto/wire.proto.
//
// A receiver skips unknown fields, message types and statement versions. A malformed message closes the link. A relay
// forwards the field "signed" of a statement as it received it, so unknown fields keep the signature valid.
//
// To add a field, tag it with a number that the message has never used, and run "go test ./internal/protocol/wire
// -update", which rewrites the schema and the golden bytes. That needs no new message version if a node that ignores
// the field stays correct. The archive's RLP takes no new field: add a method, or serve both path prefixes.
package wire

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Role is the kind of a node.
type Role uint8

// The roles. The values are part of the wire format.
const (
	RoleProducer Role = 1 + iota
	RoleBroker
	RoleGateway
	RoleVerifier
)

var roleNames = map[Role]string{RoleProducer: "producer", RoleBroker: "broker", RoleGateway: "gateway", RoleVerifier: "verifier"}

func (r Role) String() string { return roleNames[r] }

// HasSigningKey reports whether the genesis lists a key for each node of the role.
func (r Role) HasSigningKey() bool { return r == RoleProducer || r == RoleBroker }

// ServesWallets reports whether a node of the role has a public API.
func (r Role) ServesWallets() bool { return r == RoleProducer || r == RoleGateway }

// ChecksSignatures reports whether a producer trusts the senders that a node of the role has recovered.
func (r Role) ChecksSignatures() bool { return r == RoleProducer || r == RoleVerifier }

// NodeID identifies a node. Its text form is the node name, such as "gateway-11".
type NodeID struct {
	Role  Role   `proto:"1"`
	Index uint16 `proto:"2"`
}

// Producer returns the ID of the producer with that index.
func Producer(index uint8) NodeID { return NodeID{Role: RoleProducer, Index: uint16(index)} }

// Broker returns the ID of the broker with that index.
func Broker(index uint8) NodeID { return NodeID{Role: RoleBroker, Index: uint16(index)} }

// Gateway returns the ID of the gateway with that index.
func Gateway(index uint16) NodeID { return NodeID{Role: RoleGateway, Index: index} }

// Verifier returns the ID of the verifier with that index.
func Verifier(index uint16) NodeID { return NodeID{Role: RoleVerifier, Index: index} }

// NewOrigin returns the origin of the payments that this incarnation of the node takes from its clients.
func (n NodeID) NewOrigin(incarnation uint32) chain.Origin {
	return chain.Origin{Role: uint8(n.Role), Index: n.Index, Incarnation: incarnation}
}

func (n NodeID) String() string { return n.Role.String() + "-" + strconv.Itoa(int(n.Index)) }

// ParseNodeID parses a node name.
func ParseNodeID(name string) (NodeID, error) {
	_, indexText, _ := strings.Cut(name, "-")
	if index, err := strconv.ParseUint(indexText, 10, 16); err == nil {
		for role := range roleNames {
			if node := (NodeID{Role: role, Index: uint16(index)}); node.String() == name {
				return node, nil
			}
		}
	}
	return NodeID{}, fmt.Errorf("node name %q is not producer-N, broker-N, gateway-N or verifier-N", name)
}

// Lane is one of the separate connections between two nodes. Lanes share no queue.
type Lane uint8

// The lanes.
const (
	// LanePeer links a producer to a producer, and a broker to a broker.
	LanePeer Lane = 1 + iota
	// LaneLog carries appends to the log and reads of it. A gateway dials producers and brokers.
	LaneLog
	// LaneClient carries payments, probes and the followed stream. A gateway dials producers, brokers and
	// verifiers, a verifier dials producers, and the gateway that is embedded in a producer dials the other producers.
	LaneClient
)

func (l Lane) String() string {
	return map[Lane]string{LanePeer: "peer", LaneLog: "log", LaneClient: "client"}[l]
}

// Address names the remote end of a link.
type Address struct {
	Node NodeID
	Lane Lane
}

func (a Address) String() string { return a.Node.String() + "/" + a.Lane.String() }

// Sender is the network as a state machine sees it.
type Sender interface {
	// Send never blocks. It drops the message if the link is down or its queue is full.
	Send(to Address, message Message)
}
