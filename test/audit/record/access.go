package record

import "github.com/ethereum/go-ethereum/common"

// Access describes a private chain.
type Access struct {
	// KeyPath names the Ed25519 key with which the rig signs its own tokens.
	KeyPath     string
	GenesisHash common.Hash
	// Addresses are those of the address token.
	Addresses []common.Address
}

// Credential names the token of an AccessProbe.
type Credential string

// Credentials. A node must refuse the last three with HTTP status 401.
const (
	NoToken      Credential = "no token"
	AddressToken Credential = "address token"
	// The probe of an ExpiringToken is a subscription. SentAt is the expiry, AnsweredAt the time of the last event,
	// and ErrorCode the status with which the WebSocket closed.
	ExpiringToken     Credential = "token that expires"
	ExpiredToken      Credential = "expired token"
	UnknownKeyToken   Credential = "token of an unknown key"
	AnotherChainToken Credential = "token of another chain"
)

// AccessProbe is a read without an operator token. It concerns Address, or the payment ID, or else Block.
type AccessProbe struct {
	Probe
	Credential Credential
	Address    common.Address `json:",omitzero"`
	Block      uint32         `json:",omitempty"`
	HTTPStatus int
}
