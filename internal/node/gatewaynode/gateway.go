// Package gatewaynode is the process of a gateway.
package gatewaynode

import (
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/certupload"
)

// Start starts a gateway in p.
func Start(p *shell.Process) error {
	directory, err := p.OpenDataDirectory()
	if err != nil {
		return err
	}
	follower := gatewayloop.New(p)
	remote := p.NewArchiveClient(follower.GetLeader)
	var relayed *transport.Outbox
	var relay *gateway.Relay
	mesh := p.NewMesh(p.Registry, func(from wire.Address, message wire.Message) {
		if from.Lane == wire.LaneLog {
			relay.HandleMessage(from, message)
		} else if excerpts, isExcerpts := message.(*wire.Excerpts); isExcerpts {
			receiveExcerpts(follower, from, excerpts)
		} else {
			follower.Receive(from, message)
		}
	}, func(from wire.Address) {
		if from.Lane == wire.LaneLog {
			relayed.Flush()
		} else {
			follower.StepAfterReceive()
		}
	})
	relayed, follower.Outbox, follower.History = mesh.NewOutbox(), mesh.NewOutbox(), remote
	follower.Producers = remote
	mesh.SetLinkUpHandler(follower.HandleLinkUp)
	relay = gateway.NewRelay(p.Genesis, relayed)
	state, err := openGatewayState(follower, directory)
	if err != nil {
		return err
	}
	p.Monitor.Admin.HandleFunc("GET "+gatewayloop.EvidencePath, follower.ServeEvidence)
	follower.DownloadBlock = state.downloadBlockOrSnapshot
	shell.DialAll(mesh, wire.RoleProducer, p.Producers, wire.LaneLog, wire.LaneClient)
	shell.DialAll(mesh, wire.RoleBroker, p.Brokers, wire.LaneLog, wire.LaneClient)
	for verifier, endpoint := range p.Verifiers {
		mesh.Dial(wire.Address{Node: verifier, Lane: wire.LaneClient}, endpoint)
	}

	uploader := certupload.NewUploader(remote, p.Genesis.Members())
	p.RunTask(func() { uploader.Run(p.Context) })
	p.RunTask(func() { state.runFollower(certupload.NewFilter(p.Genesis, uploader.PutCertificates)) })
	backend := gatewayloop.NewBackend(follower)
	backend.WatchLostChanges(directory.ConfigChangesPath())
	backend.ServeAPIOnceLoaded(func() bool { return hasProducerLink(mesh, len(p.Producers)) })
	return nil
}

// receiveExcerpts drops them on a gateway with a ledger, which gets them only if it was light before its restart.
func receiveExcerpts(follower *gatewayloop.Loop, from wire.Address, excerpts *wire.Excerpts) {
	if !follower.IsLightGateway() {
		return
	}
	message := excerpts.Expand()
	if message != nil && follower.AdmitProtocolVersion(message) {
		follower.Receive(from, message)
	}
}

func hasProducerLink(mesh *transport.Mesh, producerCount int) bool {
	for index := range uint8(producerCount) {
		if mesh.IsConnected(wire.Address{Node: wire.Producer(index), Lane: wire.LaneClient}) {
			return true
		}
	}
	return false
}
