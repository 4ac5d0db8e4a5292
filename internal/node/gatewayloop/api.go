package gatewayloop

import (
	"context"
	"net"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/readerapi"
	"github.com/zamora-pay/zanzibar/internal/api/walletapi"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// ServeAPI starts the public API of a producer, which operators need while it loads.
func (b *backend) ServeAPI() error {
	serve := b.prepareServer()
	listener, err := b.listen()
	if err == nil {
		b.follower.Tasks.Go(func() error { return serve(listener) })
	}
	return err
}

// ServeAPIOnceLoaded starts the public API of a gateway.
func (b *backend) ServeAPIOnceLoaded(hasProducerLink func() bool) {
	serve := b.prepareServer()
	b.follower.Tasks.Go(func() error {
		if !b.waitUntilServing(b.follower.Context, hasProducerLink) {
			return nil
		}
		listener, err := b.listen()
		if err != nil {
			return ignoreDuringStop(b.follower.Context, err)
		}
		if b.follower.ClusterListen != "" {
			b.follower.Tasks.Go(func() error { return b.follower.serveLightGateways(b.server.Load()) })
		}
		return serve(listener)
	})
}

func ignoreDuringStop(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (b *backend) listen() (net.Listener, error) {
	listener, err := b.follower.Listen("rpc_listen", b.follower.RPCListen)
	b.isListening.Store(err == nil)
	return listener, err
}

// prepareServer returns the function that serves the API until the process ends. Only gateways serve readers.
func (b *backend) prepareServer() (serve func(net.Listener) error) {
	p := b.follower.Process
	limits, portCapacity := b.follower.divideConnections(connlimit.GetBudget().RPCCount)
	server := jsonrpc.NewServer(jsonrpc.Options{
		Limits:         limits,
		Logger:         p.Logger,
		Registerer:     p.Registry,
		TLS:            p.RPCTLS,
		TrustedProxies: p.TrustedProxies,
		PortCapacity:   portCapacity,
		Verifier:       p.TokenVerifier,
		AllowedOrigins: p.AllowedOrigins,
	})
	walletapi.Register(server, b, walletapi.Options{
		Version: shell.GetVersion(), BlockCacheBytes: p.BlockCacheBytes, FilterCursors: b,
	})
	if p.ID.Role == wire.RoleGateway {
		readers := readerapi.Register(server, b, readerapi.Options{Limits: p.ReaderLimits})
		if !p.IsLightGateway() {
			p.RunTask(func() { readers.Run(p.Context) })
		}
	}
	if p.IsLightGateway() {
		b.follower.forwardToReplicas(server, b)
	}
	b.server.Store(server)
	// A shutdown that runs out of time cancels the remaining calls, which is all that its error reports.
	p.Drains = append(p.Drains, func(ctx context.Context) {
		defer time.AfterFunc(paymentDrainTimeout, b.follower.endCalls).Stop()
		_ = server.Shutdown(ctx)
	})
	context.AfterFunc(p.Context, func() { _ = server.Shutdown(p.Context) })
	return func(listener net.Listener) error {
		return server.Serve(socket.Listener{Listener: connlimit.NewListener(listener, portCapacity, p.Logger)})
	}
}

// paymentDrainTimeout is the part of drainTimeout after which the sends that still wait are answered
// with what is known.
// The API server cancels the remaining reads at the same time.
const paymentDrainTimeout = 2500 * time.Millisecond
