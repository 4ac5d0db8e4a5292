package node

import (
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
)

// messageMailboxBytes bounds the messages that wait for an event loop, per mailbox.
const messageMailboxBytes = 16 << 20

type brokerEnvironment struct {
	*transport.Outbox
	*diskWriter
	credentials *transport.Credentials
}

// SignWithTLSKey implements broker.Environment.
func (e brokerEnvironment) SignWithTLSKey(statement []byte) wire.TLSSignature {
	return e.credentials.SignStatement(statement)
}

// GetUnixTime implements broker.Environment.
func (brokerEnvironment) GetUnixTime() uint64 { return readUnixTime() }

func (p *process) startBroker() error {
	authenticator := linkauth.New(p.ID.Role, p.keys.Links)
	directory, err := p.openDataDirectory()
	if err != nil {
		return err
	}
	p.watchKeys(directory.ConfigChangesPath())
	loop := newEventLoop(p.clock, p.logger.With("loop", "broker"))
	messages := newMailbox[envelope](loop, messageMailboxBytes)
	mesh := p.newMesh(p.registry, func(from wire.Address, message wire.Message) {
		if p.learnKeyChanges(from, message) {
			return
		}
		if message = p.keys.Admit(p.clock.now(), from, message, authenticator.Admit); message != nil {
			messages.put(p.ctx, envelope{from, message}, wire.EstimateBytes(message))
		}
	}, func(wire.Address) { loop.poll() })
	// The links come up while the store is read. Their messages wait in the mailbox.
	dialAll(mesh, wire.RoleBroker, p.Brokers, wire.LanePeer)
	if err := p.serveMesh(mesh, nil); err != nil {
		return err
	}

	var machine *broker.Machine
	options := entrystore.Options{Logger: p.logger, Lazy: &entrystore.LazyLoading{
		IsSufficient: broker.CanStartWith,
		HandleEntries: func(entries []*chain.Entry, isLast bool) {
			loop.schedule(func(now monotime.Time) { machine.HandleStored(now, entries, isLast) })
		},
		HandleSalvaged: func(entries []*chain.Entry) {
			loop.schedule(func(now monotime.Time) { machine.HandleSalvaged(now, entries) })
		},
	}}
	var contents *entrystore.Contents
	store, err := openWhenDiskHasSpace(p, func() (store *entrystore.Store, err error) {
		store, contents, err = entrystore.Open(directory.EntriesPath(), options)
		return store, err
	})
	if err != nil {
		return err
	}
	p.logger.Info("entry store opened", "entry_count", len(contents.Entries), "is_partial", contents.IsPartial)
	outbox, disk := mesh.NewOutbox(), newDiskWriter(store)
	machine = broker.New(broker.Options{
		Genesis: p.Genesis, Index: uint8(p.ID.Index), Signer: p.newSigner(), Keys: p.keys.Final, Environment: brokerEnvironment{outbox, disk, p.Credentials}, Logger: p.logger,
		RecordByteLimit: int(p.RecordByteLimit), RetentionBytes: int(p.RetentionBytes), PageBytes: diskio.PageBytes,
		Entries: contents.Entries, State: contents.State, IsPartial: contents.IsPartial, AreKeysConfirmed: p.keys.IsConfirmed, GetAttestedChanges: p.keys.GetAttestedChanges,
	})
	handleWritten := event(machine.HandleWritten)
	p.tasks.Go(func() error {
		return disk.run(p.ctx, func() error {
			loop.events.tryPut(handleWritten, 0)
			loop.poll()
			return nil
		})
	})

	var statusAt monotime.Time
	p.runTask(func() {
		loop.run(p.ctx, func() monotime.Time {
			finished, received := loop.events.take(), messages.take()
			now := p.clock.now()
			for _, handle := range finished {
				handle(now)
			}
			for _, item := range received {
				machine.HandleMessage(now, item.from, item.message)
			}
			wakeAt := machine.Step(now)
			outbox.Flush()
			if now-statusAt >= statusPeriod {
				statusAt = now
				p.publishBrokerStatus(machine.GetStatus(now))
			}
			return wakeAt
		})
	})
	return nil
}

// publishBrokerStatus gives status to the monitor, and logs a change of status.Impairment.
func (p *process) publishBrokerStatus(status broker.Status) {
	previous := p.monitor.broker.Load()
	p.monitor.broker.Store(&status)
	switch {
	case previous == nil || previous.Impairment == status.Impairment:
	case status.Impairment == "":
		p.logger.Info("broker no longer impaired")
	default:
		p.logger.Warn("broker impaired", "reason", status.Impairment)
	}
}
