package node

import (
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/entrystore"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/transport"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// messageMailboxBytes bounds the messages that wait for an event loop, per mailbox.
const messageMailboxBytes = 16 << 20

type brokerEnvironment struct {
	*transport.Mesh
	*diskWriter
}

func (p *process) startBroker() error {
	authenticator, err := p.newAuthenticator()
	if err != nil {
		return err
	}
	directory, err := p.openDataDirectory()
	if err != nil {
		return err
	}
	store, contents, err := entrystore.Open(directory.EntriesPath(), entrystore.Options{Logger: p.logger})
	if err != nil {
		return err
	}

	wake := newWakeSignal()
	messages, events := newMailbox[envelope](wake, messageMailboxBytes), newEventMailbox(wake)
	mesh := p.newMesh(p.registry, func(from wire.Address, message wire.Message) {
		if authenticator.Authenticate(from, message) {
			messages.put(p.ctx, envelope{from, message}, wire.EstimateBytes(message))
		}
	})
	disk := newDiskWriter(store)
	machine := broker.New(broker.Options{
		Genesis: p.Genesis, Index: uint8(p.ID.Index), Signer: p.Signer, Environment: brokerEnvironment{mesh, disk}, Logger: p.logger,
		RecordByteLimit: int(p.RecordByteLimit), RetentionBytes: int(p.RetentionBytes), Entries: contents.Entries,
	})
	handleWritten := event(machine.HandleWritten)
	p.tasks.Go(func() error { return disk.run(p.ctx, func() error { events.tryPut(handleWritten, 0); return nil }) })

	var statusAt monotime.Time
	p.runTask(func() {
		runLoop(p.ctx, p.clock, wake, func() monotime.Time {
			finished, received := events.take(), messages.take()
			now := p.clock.now()
			for _, handle := range finished {
				handle(now)
			}
			for _, item := range received {
				machine.HandleMessage(now, item.from, item.message)
			}
			wakeAt := machine.Step(now)
			if now-statusAt >= statusPeriod {
				statusAt = now
				p.monitor.broker.Store(new(machine.GetStatus(now)))
			}
			return wakeAt
		})
	})
	dialAll(mesh, wire.RoleBroker, p.Brokers, wire.LanePeer)
	return p.serveMesh(mesh, nil)
}
