// Package producernode is the process of a producer.
package producernode

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/checkqueue"
	"github.com/zamora-pay/zanzibar/internal/node/eventloop"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/batchindex"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/storage/archive"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/storage/notefile"
)

const (
	// controlMailboxBytes bounds the messages of the log, and separately the probes, that one step handles.
	controlMailboxBytes = 2 << 20
	paymentMailboxBytes = 32 << 20
	// paymentBytesPerStep is about 6,000 transfers. It bounds the delay of a seal by a backlog of checked payments.
	paymentBytesPerStep = 1 << 20
	// A follower hashes the payments of a batch of minHashedRowCount as it arrives. The index needs the hashes, and
	// would otherwise compute those of a whole block on one goroutine, just after the seal.
	minHashedRowCount = 256
	// resignTimeout bounds the wait for a handover at a graceful stop. resignLinger lets the peers learn
	// that the producer is leaving, and lets its last entries commit.
	resignTimeout = 500 * time.Millisecond
	resignLinger  = 100 * time.Millisecond
)

// sealer is the event loop of a producer.Machine, and that machine's environment.
//
// It shares no lock with the embedded gateway, and each source of input has its own mailbox. Only the
// peers' links wait for room: a full mailbox drops messages of the log and refuses payments.
type sealer struct {
	*shell.Process
	*eventloop.DiskWriter
	machine       *producer.Machine
	mesh          *transport.Mesh
	authenticator *linkauth.Authenticator
	checks        *checkqueue.Queue
	follower      *gatewayloop.Loop
	archive       *archive.Store
	remote        *archiveclient.Client
	downloads     *archiveclient.CatchUp
	finalBlocks   *finalBlockQueue
	// accounts is how other goroutines read the machine's ledger.
	accounts *execution.Reader
	// voteNote is nil if the note cannot be kept.
	voteNote *notefile.File
	// directoryChecksum is that of the path of the data directory.
	directoryChecksum uint32

	loop                *eventloop.Loop
	outbox              *transport.Outbox
	peers, log, control *eventloop.Mailbox[eventloop.Envelope]
	submitted           *eventloop.Mailbox[producer.CheckedSubmit]
	flusher             eventloop.OutboxFlusher
	pauses              eventloop.PauseDetector
	statusAt            monotime.Time
	// publishedBlock is the argument of the last PublishBlock, and publishedAt its time.
	publishedBlock eventloop.Publication[*chain.Block]
	publishedAt    atomic.Int64
	// knownFinalHeight is the machine's after the last step.
	knownFinalHeight atomic.Uint64
	// lacksKey is set after a missingKeyPanic.
	lacksKey bool
	// resubmitted is closed once the embedded gateway has the batches of the last Resubmit. It is nil before the first.
	resubmitted chan struct{}
	// unresolvedBatches is the machine's list after the last step. Only readers use unresolvedIndex.
	unresolvedBatches atomic.Pointer[batchindex.List]
	unresolvedIndex   batchindex.Index
	mayLackBatches    atomic.Bool
}

// Start starts a producer in p.
func Start(p *shell.Process) error {
	loop := eventloop.New(p.Clock, p.Logger.With("loop", "sealer"))
	s := &sealer{
		Process:  p,
		follower: gatewayloop.New(p),
		loop:     loop,
		peers: eventloop.NewMailbox[eventloop.Envelope](
			loop, eventloop.MessageMailboxBytes,
		),
		log: eventloop.NewMailbox[eventloop.Envelope](loop, controlMailboxBytes),
		control: eventloop.NewMailbox[eventloop.Envelope](
			loop, controlMailboxBytes,
		),
		submitted: eventloop.NewMailbox[producer.CheckedSubmit](loop, paymentMailboxBytes),
	}
	s.PublishBlock(nil)
	s.authenticator = linkauth.New(p.ID.Role, p.Keys.Links)
	s.remote = p.NewArchiveClient(s.follower.GetLeader)
	s.downloads = s.remote.NewCatchUp(p.Context)
	s.mesh = p.NewMesh(p.Registry, s.receive, func(wire.Address) { loop.Poll() })
	s.mesh.SetLinkUpHandler(func(remote wire.Address) {
		loop.Schedule(func(now monotime.Time) { s.machine.HandleLinkUp(now, remote) })
	})
	s.outbox = s.mesh.NewOutbox()
	s.checks = checkqueue.New(checkqueue.Options{
		Genesis: p.Genesis, Self: p.ID, Registerer: p.Registry, Send: s.sendPromptly, OnWorkerDelivery: loop.Notify,
		Deliver: func(from wire.Address, submit *wire.Submit) bool {
			return s.submitted.TryPut(producer.NewCheckedSubmit(from, submit), wire.EstimateBytes(submit))
		},
	})
	if err := s.restore(); err != nil {
		return err
	}

	clientMesh := p.NewMesh(nil, s.follower.Receive, func(wire.Address) { s.follower.StepAfterReceive() })
	clientMesh.SetLinkUpHandler(s.follower.HandleLinkUp)
	s.follower.Outbox, s.follower.Local = clientMesh.NewOutbox(), s
	s.follower.History, s.follower.Producers = s.archive, s.remote
	s.follower.DownloadBlock = s.readArchivedBlock
	snapshots := snapshotSource{s.accounts, s.finalBlocks}
	s.publishUnresolvedBatches()
	p.RunTask(s.releaseUnresolvedIndex)
	p.RunTask(s.follower.Run)
	p.RunTask(func() { s.finalBlocks.run(p.Context) })
	p.RunTask(func() { s.checks.Run(p.Context) })
	p.RunTask(func() { s.pauses.Run(p.Context, p.Clock) })
	p.RunTask(func() { loop.Run(p.Context, s.stepUntilKeyIsMissing) })
	p.Tasks.Go(func() error { return s.archive.Run(p.Context, snapshots) })
	s.serveArchiveAdmin(s.archive, snapshots)
	p.Monitor.Admin.HandleFunc("POST "+ConfirmDiskPath, s.serveConfirmDisk)
	p.Drains, p.AfterDrains = append(p.Drains, s.resign), s.follower.ArchiveTailCertificates
	handler := archiveserver.AddUnresolvedHandler(archiveserver.NewHandler(s.archive, snapshots), s.FindUnresolvedPayment)
	if err := p.ServeMesh(s.mesh, s.follower.FilterCursors.AddHandler(handler)); err != nil {
		return err
	}
	shell.DialAll(s.mesh, wire.RoleProducer, p.Producers, wire.LanePeer)
	shell.DialAll(clientMesh, wire.RoleProducer, p.Producers, wire.LaneClient)
	if err := gatewayloop.NewBackend(s.follower).ServeAPI(); err != nil {
		return err
	}
	p.Tasks.Go(s.stopBeforeMissingKey)
	p.Tasks.Go(s.stopOnReplacedChain)
	return nil
}

// restore builds both state machines from the data directory, and starts the disk writer.
func (s *sealer) restore() error {
	directory, err := s.OpenDataDirectory()
	if err != nil {
		return err
	}
	s.WatchKeys(directory.ConfigChangesPath())
	// The archive would take the blocks of a later release for corrupt ones.
	if err := s.Keys.Final.GetSchedule().CheckProtocolSupport(); err != nil {
		return err
	}
	var storage *coldstore.Store
	if s.HistoryURL != "" {
		if storage, err = s.OpenHistory(); err != nil {
			return err
		}
	}
	s.archive, err = archive.Open(archive.Options{
		Directory: directory.ArchivePath(), Genesis: s.Genesis, GenesisAccountsFile: s.GenesisAccountsFile,
		RetentionBlocks: s.RetentionBlocks, Logger: s.Logger, Remote: s.remote, NeedsSnapshot: s.NeedsSnapshot,
		WasNeverRestored: s.WasNeverRestored, EntriesDirectory: directory.EntriesPath(), Storage: storage,
		Signer: s.NewSigner(), ProducerIndex: uint8(s.ID.Index), Verifier: s.Keys.Final,
	})
	if err != nil {
		return err
	}
	s.Closers = append(s.Closers, s.archive.Close)
	if s.follower.FilterCursors, err = archiveserver.OpenFilterCursorTable(directory.FiltersPath()); err != nil {
		return err
	}
	s.Closers = append(s.Closers, s.follower.FilterCursors.Close)
	store, contents, err := entrystore.Open(directory.EntriesPath(), entrystore.Options{
		Logger: s.Logger, CanSkipUnreadable: s.canSkipUnreadableEntries,
	})
	if err != nil {
		return err
	}
	s.DiskWriter = eventloop.NewDiskWriter(store)
	s.Tasks.Go(func() error { return s.runDisk(directory) })
	stored := producer.Stored{Entries: contents.Entries, State: contents.State, IsDamaged: contents.IsDamaged, IsInitialized: directory.IsInitialized(), VoteNote: s.openVoteNote()}
	state, final, err := s.restoreArchive(&stored)
	if err != nil {
		return err
	}
	signer, err := s.newLedgerSigner(state, final)
	if err != nil {
		return err
	}
	tail := slices.DeleteFunc(slices.Clone(contents.Entries), func(entry *chain.Entry) bool { return entry.Block <= final.Block })
	if err := chain.DecodeBodies(tail); err != nil {
		return err
	}
	if err := s.archiveStoredCertificates(&stored, final.Block); err != nil {
		return err
	}

	roots := commitment.NewPipeline()
	s.Closers = append(s.Closers, func() error { roots.Close(); return nil })
	// Tokens and nonces must be unpredictable to gateways.
	var seed [32]byte
	cryptorand.Read(seed[:])
	s.machine, err = producer.New(s.Clock.Now(), producer.Options{
		Genesis:     s.Genesis,
		Index:       uint8(s.ID.Index),
		Signer:      signer,
		Environment: s,
		Roots:       roots,
		Random: rand.New(
			rand.NewChaCha8(seed),
		),
		Logger:           s.Logger,
		Ledger:           state,
		Final:            final,
		LoadDuration:     time.Since(s.Clock.Start),
		StepPaymentCount: execution.DefaultStepPaymentCount,
		Stored:           stored,
	})
	if err != nil {
		return err
	}
	s.accounts = s.machine.Share()
	s.finalBlocks = newFinalBlockQueue(s.storeFinalBlock)
	s.follower.Initialize(state.CloneWithoutAccounts(), final, s.accounts, gatewayArchiver{s.archive, s.finalBlocks})
	s.Logger.Info(
		"state restored", "height", final.Block, "stored_entry_count", len(contents.Entries), "is_damaged",
		contents.IsDamaged,
	)
	return nil
}

func (s *sealer) runDisk(directory *datadir.Directory) error {
	handleWritten := eventloop.Event(func(now monotime.Time) { s.machine.HandleWritten(now) })
	isInitialized := directory.IsInitialized()
	return s.Run(s.Context, func() error {
		// Once a state record exists, a directory without one has lost it.
		if isInitialized {
			isInitialized = false
			if err := directory.Invalidate(); err != nil {
				return err
			}
		}
		s.loop.Events.TryPut(handleWritten, 0)
		s.loop.Poll()
		return nil
	})
}

// receive sorts a message into its mailbox. It blocks only for a peer.
func (s *sealer) receive(from wire.Address, message wire.Message) {
	if message = s.admitMessage(from, message); message == nil || !eventloop.ScanBodies(message) {
		return
	}
	item, byteCount := eventloop.Envelope{From: from, Message: message}, wire.EstimateBytes(message)
	if submit, isSubmit := message.(*wire.Submit); isSubmit {
		// A gateway that is locked out must not get in through a verifier.
		if from.Node.Role != wire.RoleVerifier || s.IsAllowed(submit.Origin) {
			s.checks.Add(from, submit)
		}
		return
	}
	switch from.Lane {
	case wire.LanePeer:
		if appended, isAppend := message.(*wire.Append); isAppend && appended.Entry.CountRows() >= minHashedRowCount {
			go appended.Entry.Records().Hashes()
		}
		s.peers.Put(s.Context, item, byteCount)
	case wire.LaneLog:
		s.log.TryPut(item, byteCount)
	case wire.LaneClient:
		s.control.TryPut(item, byteCount)
	}
}

func (s *sealer) step() monotime.Time {
	finished := s.loop.Events.Take()
	received := [...][]eventloop.Envelope{s.peers.Take(), s.log.Take(), s.control.Take()}
	var submitted []producer.CheckedSubmit
	if s.machine.IsSealOverdue(s.Clock.Now()) {
		s.loop.Notify()
	} else {
		submitted = s.submitted.TakeUpTo(paymentBytesPerStep)
	}
	now := s.Clock.Now()
	for _, handle := range finished {
		handle(now)
	}
	// The step may acknowledge a finished write, and a client may ask for its payments at once.
	s.publishUnresolvedBatches()
	for _, items := range received {
		for _, item := range items {
			s.machine.HandleMessage(now, item.From, item.Message)
		}
	}
	for _, checked := range submitted {
		s.machine.HandleCheckedSubmit(now, checked)
	}
	previousFinal := s.accounts.GetFinal()
	wakeAt := s.machine.Step(now)
	s.Keys.FollowLedger(s.machine.GetLedgerState(now))
	s.archive.SetTip(s.machine.GetTip())
	s.knownFinalHeight.Store(s.machine.GetKnownFinalHeight())
	s.checks.Trial.IsActive.Store(s.machine.IsOnProbation())
	s.publishUnresolvedBatches()
	if s.accounts.GetFinal() != previousFinal {
		// The embedded gateway may have got the seal earlier in this step, and now waits for it to be executed.
		s.follower.Loop.Notify()
	}
	s.flusher.FlushOutbox(s.outbox, now, s.Clock.Now())
	if now-s.statusAt >= shell.StatusPeriod {
		s.statusAt = now
		s.Monitor.Producer.Store(new(s.machine.GetStatus(now)))
	}
	s.machine.RecordStepDuration(s.pauses.MeasureRunDuration(now, s.Clock.Now()))
	return wakeAt
}

func (s *sealer) resign(ctx context.Context) {
	s.loop.Schedule(func(monotime.Time) { s.machine.Resign() })
	for startedAt := time.Now(); ctx.Err() == nil && time.Since(startedAt) < s.Genesis.Scale(resignTimeout); {
		time.Sleep(s.Genesis.Scale(resignLinger))
		if status := s.Monitor.Producer.Load(); status == nil ||
			status.Role == rotation.RoleFollower && status.Leader != uint8(s.ID.Index) {
			return
		}
	}
}

// Send implements producer.Environment.
func (s *sealer) Send(to wire.Address, message wire.Message) {
	if to.Node == s.ID {
		s.sendPromptly(to, message)
	} else {
		s.outbox.Send(to, message)
	}
}

// FlushMessages implements producer.Environment.
func (s *sealer) FlushMessages() { s.outbox.FlushInBackground() }

// GetSendQueueBytes implements producer.Environment.
func (s *sealer) GetSendQueueBytes(to wire.Address) int { return s.mesh.GetSendQueueBytes(to) }

// RunInBackground implements producer.Environment.
func (s *sealer) RunInBackground(task func()) {
	go func() {
		task()
		s.loop.Poll()
	}()
}

// sendPromptly sends a message without waiting for the end of a step.
func (s *sealer) sendPromptly(to wire.Address, message wire.Message) {
	if to.Node != s.ID {
		s.mesh.Send(to, message)
		return
	}
	s.follower.Messages.TryPut(eventloop.Envelope{From: to, Message: message}, wire.EstimateBytes(message))
	// An entry has no effect until a heartbeat covers it.
	if _, isEntry := message.(*wire.Append); !isEntry {
		s.follower.Loop.Notify()
	}
}

func (s *sealer) downloadBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	// The block may follow a corrupt one, and the peers may lack it.
	if encoded, err := s.archive.ReadEncodedBlock(number); err == nil {
		return chain.DecodeBlock(encoded)
	}
	return s.restartIfPruned(s.downloads.GetBlock(ctx, number))
}

// readArchivedBlock serves an embedded gateway that has missed a block of its sealer.
func (s *sealer) readArchivedBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	return s.restartIfPruned(s.archive.GetBlock(ctx, number))
}

func (s *sealer) restartIfPruned(block *chain.Block, err error) (*chain.Block, error) {
	if errors.Is(err, chainview.ErrPruned) {
		s.RequestRestart(shell.ErrNeedsSnapshot)
	}
	return block, err
}

// RequestBlock implements producer.Environment.
func (s *sealer) RequestBlock(number uint64) {
	go func() {
		block := s.TryDownloadBlock(s.downloadBlock, number)
		s.loop.Schedule(func(now monotime.Time) { s.machine.HandleBlock(now, block) })
	}()
}

// GetResubmittedCount implements producer.Environment.
func (s *sealer) GetResubmittedCount() uint64 { return s.follower.ResubmittedCount.Load() }

// GetArchivedHeight implements producer.Environment.
func (s *sealer) GetArchivedHeight() uint64 { return s.archive.DurableHeight() }

// SignFinality implements producer.Environment.
func (s *sealer) SignFinality(block chain.BlockSummary) chain.Signature {
	return s.archive.SignFinality(block).Signature
}

// SignWithTLSKey implements producer.Environment.
func (s *sealer) SignWithTLSKey(statement []byte) wire.TLSSignature {
	return s.Credentials.SignStatement(statement)
}

// AddFinalityVotes implements producer.Environment.
func (s *sealer) AddFinalityVotes(producer uint8, votes []wire.FinalityVote) {
	s.archive.AddFinalityVotes(producer, votes)
}

// IsArchiveFull implements producer.Environment.
func (s *sealer) IsArchiveFull() bool { return s.archive.IsFull() }

// IsVerifierOverloaded implements producer.Environment.
func (s *sealer) IsVerifierOverloaded(source wire.NodeID) bool {
	return s.checks.IsOverloaded(time.Now(), source)
}

// GetVerifierStallDuration implements producer.Environment.
func (s *sealer) GetVerifierStallDuration() time.Duration {
	return s.checks.GetStallDuration(time.Now())
}

// GetUnixTime implements producer.Environment.
func (s *sealer) GetUnixTime() uint64 { return shell.ReadUnixTime() }
