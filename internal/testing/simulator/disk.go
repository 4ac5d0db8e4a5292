package simulator

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// diskImage is the durable content of a disk.
type diskImage struct {
	entries []*chain.Entry
	state   []byte
	// archivedHeight is the durable height of a producer's archive.
	archivedHeight uint64
	// isInitialized and needsRecovery are the flags of producer.Stored. The first write clears both.
	isInitialized, needsRecovery bool
}

type pendingWrite struct {
	entries []*chain.Entry
	state   []byte
	// isFromVoter is set if a producer issued the write after its recovery.
	isFromVoter bool
}

// disk is the entry store and the archive of one node.
type disk struct {
	diskImage
	pending *pendingWrite
	// backups holds the image after each write.
	backups []diskImage
	// extraDuration is added to each write. No write completes while hangCount is positive.
	extraDuration time.Duration
	hangCount     int
	// maxQueuedBlockCount is 0 unless the archive alone is stalled. The archive is then full at that many unwritten blocks.
	maxQueuedBlockCount uint64
	// isLost is set from a wipe or a rollback of a producer until its recovery is durable and the disk is not
	// behind an ack that it has sent. Before that, another start needs a whole recovery again.
	isLost bool
	// lostAt is the time of the last wipe or rollback, or 0.
	lostAt time.Duration
}

// hungDiskPollPeriod is the time between the attempts of a write on a hung disk.
const hungDiskPollPeriod = 10 * time.Millisecond

// Write implements groupcommit.Disk.
func (n *node) Write(entries []*chain.Entry, state []byte) {
	c, write := n.cluster, &pendingWrite{entries, state, n.disk.isLost && n.getProducerStatus().IsVoter}
	if n.disk.pending != nil {
		c.fail(CheckBounds, "%s started a write while another is in progress", n)
	}
	n.disk.pending = write
	var finish func()
	finish = func() {
		if n.disk.pending != write {
			return
		}
		if n.disk.hangCount > 0 {
			c.runAfter(hungDiskPollPeriod, finish)
			return
		}
		n.completeWrite()
		n.linkProcess.receive(input{handle: n.handleWritten})
	}
	c.runAfter(c.drawDuration(c.fsyncDuration, 2*c.fsyncDuration)+n.disk.extraDuration, finish)
}

func (n *node) handleWritten(now monotime.Time) {
	if n.sealer != nil {
		n.sealer.machine.HandleWritten(now)
	} else {
		n.broker.HandleWritten(now)
	}
}

func (n *node) completeWrite() {
	d := &n.disk
	d.entries, d.isInitialized, d.needsRecovery = append(d.entries, d.pending.entries...), false, false
	if d.pending.state != nil {
		d.state = d.pending.state
	}
	for _, entry := range d.pending.entries {
		n.cluster.recordDurable(n, entry)
	}
	if d.isLost && d.pending.isFromVoter {
		d.isLost = n.votes.ack.Outranks(d.decodeState().Accepted)
	}
	d.pending, d.backups = nil, append(d.backups, d.diskImage)
}

// Trim implements groupcommit.Disk. It deletes as early as the entry store may.
func (n *node) Trim(belowBlock uint64) {
	for len(n.disk.entries) > 0 && n.disk.entries[0].Block < belowBlock {
		n.disk.entries = n.disk.entries[1:]
	}
}

// decodeState returns the rotation's part of a producer's state record.
func (d *diskImage) decodeState() rotation.State {
	var record struct {
		Rotation rotation.State
		Rest     []rlp.RawValue `rlp:"tail"`
	}
	if d.state != nil {
		if err := rlp.DecodeBytes(d.state[1:], &record); err != nil {
			panic(err)
		}
	}
	return record.Rotation
}

// replaceDisk crashes the node and gives it the disk image.
func (n *node) replaceDisk(description string, image diskImage) {
	n.crash()
	n.cluster.trace("%s disk %s: %d entries, archived height %d", n, description, len(image.entries), image.archivedHeight)
	image.entries = slices.Clone(image.entries)
	d := &n.disk
	d.diskImage, d.backups, d.isLost, d.lostAt = image, nil, n.cluster.producers.contains(n), n.cluster.now
}

func (n *node) wipe() { n.replaceDisk("wiped", diskImage{}) }

// rollBack replaces the disk with a random backup, which gets the recovery flag in a restore and not in a rollback.
func (n *node) rollBack(needsRecovery bool) {
	image := n.disk.diskImage
	if count := len(n.disk.backups); count > 0 {
		depth := drawElement(n.cluster.random, 3, 20, count)
		image = n.disk.backups[count-1-n.cluster.random.IntN(min(depth, count))]
	}
	image.needsRecovery = image.needsRecovery || needsRecovery
	n.replaceDisk(map[bool]string{true: "restored", false: "rolled back"}[needsRecovery], image)
}

// slowDisk adds extraDuration to each write until the result is called.
func (n *node) slowDisk(extraDuration time.Duration) (heal func()) {
	n.cluster.trace("%s disk slower by %s", n, extraDuration)
	n.disk.extraDuration += extraDuration
	return func() {
		n.cluster.trace("%s disk is fast again", n)
		n.disk.extraDuration -= extraDuration
	}
}

// hangDisk blocks all writes, as a full disk does, until the result is called.
func (n *node) hangDisk() (heal func()) {
	n.cluster.trace("%s disk hangs", n)
	n.disk.hangCount++
	return func() {
		n.cluster.trace("%s disk works again", n)
		n.disk.hangCount--
	}
}
