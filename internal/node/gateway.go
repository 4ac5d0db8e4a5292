package node

import (
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/certupload"
)

func (p *process) startGateway() error {
	directory, err := p.openDataDirectory()
	if err != nil {
		return err
	}
	follower := newFollower(p)
	remote := p.newArchiveClient(follower.getLeader)
	var relayed *transport.Outbox
	var relay *gateway.Relay
	mesh := p.newMesh(p.registry, func(from wire.Address, message wire.Message) {
		if from.Lane == wire.LaneLog {
			relay.HandleMessage(from, message)
		} else {
			follower.receive(from, message)
		}
	}, func(from wire.Address) {
		if from.Lane == wire.LaneLog {
			relayed.Flush()
		} else {
			follower.stepAfterReceive()
		}
	})
	relayed, follower.outbox, follower.history = mesh.NewOutbox(), mesh.NewOutbox(), remote
	follower.producers = remote
	mesh.SetLinkUpHandler(follower.handleLinkUp)
	relay = gateway.NewRelay(p.Genesis, relayed)
	state, err := openGatewayState(follower, directory)
	if err != nil {
		return err
	}
	follower.downloadBlock = state.downloadBlockOrSnapshot
	dialAll(mesh, wire.RoleProducer, p.Producers, wire.LaneLog, wire.LaneClient)
	dialAll(mesh, wire.RoleBroker, p.Brokers, wire.LaneLog, wire.LaneClient)
	for verifier, endpoint := range p.Verifiers {
		mesh.Dial(wire.Address{Node: verifier, Lane: wire.LaneClient}, endpoint)
	}

	uploader := certupload.NewUploader(remote)
	p.runTask(func() { uploader.Run(p.ctx) })
	p.runTask(func() { state.runFollower(certupload.NewFilter(p.Genesis, uploader.PutCertificates)) })
	backend := newBackend(follower)
	backend.watchLostChanges(directory.ConfigChangesPath())
	return p.serveAPI(backend)
}
