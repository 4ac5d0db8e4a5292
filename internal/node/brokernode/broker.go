// Package brokernode is the process of a broker.
package brokernode

import (
	"errors"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/eventloop"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/storage/finalityfile"
)

type brokerEnvironment struct {
	*transport.Outbox
	*eventloop.DiskWriter
	credentials *transport.Credentials
}

// SignWithTLSKey implements broker.Environment.
func (e brokerEnvironment) SignWithTLSKey(statement []byte) wire.TLSSignature {
	return e.credentials.SignStatement(statement)
}

// GetUnixTime implements broker.Environment.
func (brokerEnvironment) GetUnixTime() uint64 { return shell.ReadUnixTime() }

// Start starts a broker in p.
func Start(p *shell.Process) error {
	authenticator := linkauth.New(p.ID.Role, p.Keys.Links)
	directory, err := p.OpenDataDirectory()
	if err != nil {
		return err
	}
	p.WatchKeys(directory.ConfigChangesPath())
	loop := eventloop.New(p.Clock, p.Logger.With("loop", "broker"))
	messages := eventloop.NewMailbox[eventloop.Envelope](loop, eventloop.MessageMailboxBytes)
	mesh := p.NewMesh(p.Registry, func(from wire.Address, message wire.Message) {
		if p.LearnKeyChanges(from, message) {
			return
		}
		message = p.Keys.Admit(p.Clock.Now(), from, message, authenticator.Admit)
		if message != nil && p.AdmitProtocolVersion(message) {
			messages.Put(p.Context, eventloop.Envelope{From: from, Message: message}, wire.EstimateBytes(message))
		}
	}, func(wire.Address) { loop.Poll() })
	// The links come up while the store is read. Their messages wait in the mailbox.
	shell.DialAll(mesh, wire.RoleBroker, p.Brokers, wire.LanePeer)
	if err := p.ServeMesh(mesh, nil); err != nil {
		return err
	}

	var machine *broker.Machine
	options := entrystore.Options{Logger: p.Logger, Lazy: &entrystore.LazyLoading{
		IsSufficient: broker.CanStartWith,
		HandleEntries: func(entries []*chain.Entry, isLast bool) {
			loop.Schedule(func(now monotime.Time) { machine.HandleStored(now, entries, isLast) })
		},
		HandleSalvaged: func(entries []*chain.Entry) {
			loop.Schedule(func(now monotime.Time) { machine.HandleSalvaged(now, entries) })
		},
	}}
	options.CanSkipUnreadable = newUnreadableRetry(p)
	var contents *entrystore.Contents
	store, err := shell.OpenWhenDiskHasSpace(p, func() (store *entrystore.Store, err error) {
		store, contents, err = entrystore.Open(directory.EntriesPath(), options)
		return store, err
	})
	if err != nil {
		return err
	}
	p.Logger.Info("entry store opened", "entry_count", len(contents.Entries), "is_partial", contents.IsPartial)
	state, err := broker.DecodeState(contents.State)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	storedFinality, err := finalityfile.Read(directory.FinalityPath())
	if err != nil {
		p.Logger.Warn("the stored finality certificates are unreadable", "error", err)
	}
	finality := finalityfile.NewWriter(directory.FinalityPath(), p.Logger)
	p.RunTask(func() { finality.Run(p.Context) })
	isInitialized := directory.IsInitialized()
	outbox, disk := mesh.NewOutbox(), eventloop.NewDiskWriter(store)
	machine = broker.New(broker.Options{
		Genesis:             p.Genesis,
		Index:               uint8(p.ID.Index),
		Signer:              p.NewSigner(),
		Keys:                p.Keys.Final,
		Environment:         brokerEnvironment{outbox, disk, p.Credentials},
		Logger:              p.Logger,
		RecordByteLimit:     int(p.RecordByteLimit),
		RetentionBytes:      int(p.RetentionBytes),
		PageBytes:           diskio.PageBytes,
		Entries:             contents.Entries,
		State:               state,
		StoreFinality:       finality.Put,
		StoredFinality:      storedFinality,
		IsPartial:           contents.IsPartial,
		IsDiskLost:          contents.IsDamaged || isEmpty(contents) && !isInitialized,
		AreKeysConfirmed:    p.Keys.IsConfirmed,
		GetInstalledChanges: p.Keys.GetInstalledChanges,
	})
	handleWritten := eventloop.Event(machine.HandleWritten)
	p.Tasks.Go(func() error {
		return disk.Run(p.Context, func() error {
			// Once a state record exists, a directory without one has lost it.
			if isInitialized {
				isInitialized = false
				if err := directory.Invalidate(); err != nil {
					return err
				}
			}
			loop.Events.TryPut(handleWritten, 0)
			loop.Poll()
			return nil
		})
	})

	var statusAt monotime.Time
	p.RunTask(func() {
		loop.Run(p.Context, func() monotime.Time {
			finished, received := loop.Events.Take(), messages.Take()
			now := p.Clock.Now()
			for _, handle := range finished {
				handle(now)
			}
			for _, item := range received {
				machine.HandleMessage(now, item.From, item.Message)
			}
			wakeAt := machine.Step(now)
			outbox.Flush()
			if now-statusAt >= shell.StatusPeriod {
				statusAt = now
				publishBrokerStatus(p, machine.GetStatus(now))
			}
			return wakeAt
		})
	})
	return nil
}

func isEmpty(contents *entrystore.Contents) bool {
	return contents.State == nil && len(contents.Entries) == 0
}

// publishBrokerStatus gives status to the monitor, and logs a change of status.Impairment.
func publishBrokerStatus(p *shell.Process, status broker.Status) {
	previous := p.Monitor.Broker.Load()
	p.Monitor.Broker.Store(&status)
	switch {
	case previous == nil || previous.Impairment == status.Impairment:
	case status.Impairment == "":
		p.Logger.Info("broker no longer impaired")
	default:
		p.Logger.Warn("broker impaired", "reason", status.Impairment)
	}
}

// newUnreadableRetry returns an entrystore.Options.CanSkipUnreadable that gives the disk a few seconds. The producers
// have the entries, and an unreadable segment is kept until the retention has passed it.
func newUnreadableRetry(p *shell.Process) func(error) (bool, error) {
	const retryCount, retryInterval = 10, 500 * time.Millisecond
	failureCount := 0
	return func(error) (bool, error) {
		failureCount++
		if failureCount > retryCount {
			return true, nil
		}
		return false, ctxtime.Sleep(p.Stopping, retryInterval)
	}
}
