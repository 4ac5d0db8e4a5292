// Package node runs the process of one role. Its subpackages hold the goroutines, sockets, files and clock
// around the state machines.
package node

import (
	"context"
	"log/slog"

	"github.com/zamora-pay/zanzibar/internal/node/brokernode"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/gatewaynode"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/node/verifiernode"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Run runs the node until ctx ends, and then stops it gracefully.
func Run(ctx context.Context, configuration *config.Node, logger *slog.Logger) error {
	startFunctions := map[wire.Role]func(*shell.Process) error{
		wire.RoleProducer: producernode.Start,
		wire.RoleBroker:   brokernode.Start,
		wire.RoleGateway:  gatewaynode.Start,
		wire.RoleVerifier: verifiernode.Start,
	}
	return shell.Run(ctx, configuration, logger, startFunctions[configuration.ID.Role])
}
