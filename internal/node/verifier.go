package node

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// startVerifier starts a node that checks the gateways' payments and passes the valid ones to the producer that
// each gateway names. It keeps no copy of them and no other state: the gateways resend what it loses.
func (p *process) startVerifier() error {
	var checks *checkQueue
	var outbox *transport.Outbox
	var mesh *transport.Mesh
	mesh = p.newMesh(p.registry, func(from wire.Address, message wire.Message) {
		switch message := message.(type) {
		case *wire.Submit:
			if from.Node.Role == wire.RoleGateway && message.NextHop < chain.ProducerCount && wire.EstimateBytes(message) <= wire.MaxSubmitBytes {
				message.Origin, message.ForwardCount = from.Node, 0
				checks.add(from, message)
			}
		case *wire.Refusals:
			// A producer sends them here only if it has no link to their gateway.
			if from.Node.Role == wire.RoleProducer {
				mesh.Send(wire.Address{Node: message.Origin, Lane: wire.LaneClient}, message)
			}
		}
	}, func(wire.Address) { outbox.Flush() })
	outbox = mesh.NewOutbox()
	checks = newCheckQueue(checkQueueOptions{
		genesis: p.Genesis, self: p.ID, registerer: p.registry, send: mesh.Send, onWorkerDelivery: outbox.Flush,
		deliver: func(_ wire.Address, submit *wire.Submit) bool {
			outbox.Send(wire.Address{Node: wire.Producer(submit.NextHop), Lane: wire.LaneClient}, submit)
			return true
		},
	})
	p.monitor.verifierMesh.Store(mesh)
	p.runTask(func() { checks.run(p.ctx) })
	dialAll(mesh, wire.RoleProducer, p.Producers, wire.LaneClient)
	return p.serveMesh(mesh, nil)
}

// checkProducerLinks returns an error if a verifier's mesh reaches no producer.
func checkProducerLinks(mesh *transport.Mesh) error {
	for index := range uint8(chain.ProducerCount) {
		if mesh.IsConnected(wire.Address{Node: wire.Producer(index), Lane: wire.LaneClient}) {
			return nil
		}
	}
	return errors.New("the verifier has no link to a producer")
}
