package config

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// validateAccess requires a choice of every node that serves wallets. Either default would be wrong for someone:
// one would disclose payments, and the other would stop the clients of an upgraded cluster.
func (f *File) validateAccess(role wire.Role) error {
	if !role.ServesWallets() {
		return nil
	}
	if f.ReadAccess == access.ModePrivate && f.TokenKeysFile == "" {
		return errors.New(`field token_keys_file is missing, which read_access = "private" needs`)
	}
	return cmp.Or(f.ReadAccess.Validate(), f.AllowedOrigins.Validate())
}

func (n *Node) loadAccess(file *File) (err error) {
	n.AllowedOrigins = file.AllowedOrigins
	if file.ReadAccess != access.ModePrivate {
		return nil
	}
	n.TokenVerifier, err = access.NewVerifier(file.TokenKeysFile, n.Genesis.ComputeHash())
	if err != nil {
		return fmt.Errorf("field token_keys_file: %w", err)
	}
	return nil
}
