package gatewayloop

import (
	"context"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/readerapi"
	"github.com/zamora-pay/zanzibar/internal/api/walletapi"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// ServeAPI starts the public API. Only gateways serve readers.
func (b *backend) ServeAPI() error {
	p := b.follower.Process
	listener, err := p.Listen("rpc_listen", p.RPCListen)
	if err != nil {
		return err
	}
	portCapacity := connlimit.GetBudget().RPCCount
	server := jsonrpc.NewServer(jsonrpc.Options{
		Limits: p.RPCLimits, Logger: p.Logger, Registerer: p.Registry, TLS: p.RPCTLS, TrustedProxies: p.TrustedProxies, PortCapacity: portCapacity,
		Verifier: p.TokenVerifier, AllowedOrigins: p.AllowedOrigins,
	})
	walletapi.Register(server, b, walletapi.Options{Version: shell.GetVersion(), BlockCacheBytes: p.BlockCacheBytes})
	if p.ID.Role == wire.RoleGateway {
		readers := readerapi.Register(server, b, readerapi.Options{Limits: p.ReaderLimits})
		p.RunTask(func() { readers.Run(p.Context) })
	}
	listener = connlimit.NewListener(listener, portCapacity, p.Logger)
	p.Tasks.Go(func() error { return server.Serve(socket.Listener{Listener: listener}) })
	// A shutdown that runs out of time cancels the remaining calls, which is all that its error reports.
	p.Drains = append(p.Drains, func(ctx context.Context) {
		defer time.AfterFunc(paymentDrainTimeout, b.follower.endCalls).Stop()
		_ = server.Shutdown(ctx)
	})
	context.AfterFunc(p.Context, func() { _ = server.Shutdown(p.Context) })
	return nil
}

// paymentDrainTimeout is the part of drainTimeout after which the sends that still wait are answered with what is known.
// The API server cancels the remaining reads at the same time.
const paymentDrainTimeout = 2500 * time.Millisecond
