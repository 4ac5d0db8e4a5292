// Package verifiernode is the process of a verifier.
package verifiernode

import (
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/checkqueue"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Start starts a node that checks the gateways' payments and passes the valid ones to the producer that
// each gateway names. It keeps no copy of them and no other state: the gateways resend what it loses.
func Start(p *shell.Process) error {
	var checks *checkqueue.Queue
	var outbox *transport.Outbox
	var mesh *transport.Mesh
	mesh = p.NewMesh(p.Registry, func(from wire.Address, message wire.Message) {
		switch message := message.(type) {
		case *wire.Submit:
			if from.Node.Role == wire.RoleGateway && p.Genesis.Members().Contains(message.NextHop) &&
				wire.EstimateBytes(message) <= wire.MaxSubmitBytes {
				message.Origin, message.ForwardCount = from.Node, 0
				checks.Add(from, message)
			}
		case *wire.Refusals:
			// A producer sends them here only if it has no link to their gateway.
			if from.Node.Role == wire.RoleProducer {
				mesh.Send(wire.Address{Node: message.Origin, Lane: wire.LaneClient}, message)
			}
		}
	}, func(wire.Address) { outbox.Flush() })
	outbox = mesh.NewOutbox()
	checks = checkqueue.New(checkqueue.Options{
		Genesis: p.Genesis, Self: p.ID, Registerer: p.Registry, Send: mesh.Send, OnWorkerDelivery: outbox.Flush,
		Deliver: func(_ wire.Address, submit *wire.Submit) bool {
			outbox.Send(wire.Address{Node: wire.Producer(submit.NextHop), Lane: wire.LaneClient}, submit)
			return true
		},
	})
	p.Monitor.VerifierMesh.Store(mesh)
	p.RunTask(func() { checks.Run(p.Context) })
	shell.DialAll(mesh, wire.RoleProducer, p.Producers, wire.LaneClient)
	return p.ServeMesh(mesh, nil)
}
