// Package migration converts the archive of an earlier release to the current formats, before anything else opens it.
// No other package reads an earlier format, or repairs what an earlier release left behind.
//
// An archive without a manifest is converted. Each step can be repeated, and deletes no proof. The write of the
// manifest is the commit point, after which the files that it replaces are deleted. So a migration that was killed
// continues at the next start. So does one that a failed read has ended: what it could not read would be deleted.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// The files and directories that only an earlier archive has.
const (
	certificatesName = "certificates"
	finalityName     = "finality"
	floorName        = "floor"
	voidsName        = "voids"
	// incompleteName exists until a replaced disk has the proofs of its peers.
	incompleteName = "incomplete"
	// verifiedName exists once the archive has been checked for the data of a replaced chain.
	verifiedName = "verified"
)

// EarlierDirectoryNames lists the subdirectories that only the backup of an earlier release has.
var EarlierDirectoryNames = []string{certificatesName, finalityName}

// Options configures one migration.
type Options struct {
	// Directory is the archive, which may be missing.
	Directory string
	// EntriesDirectory is the producer's entry store, which is only read. It may be empty.
	EntriesDirectory string
	Genesis          *chain.Genesis
	Verifier         *chain.Verifier
	Logger           *slog.Logger
	Disk             diskio.Disk
}

func (o Options) getPath(name string) string { return filepath.Join(o.Directory, name) }

func (o Options) hasFile(name string) (bool, error) {
	_, err := os.Stat(o.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// MigrateArchive returns once the archive has a manifest, unless it is missing or empty. Nothing else
// may use it meanwhile.
func MigrateArchive(ctx context.Context, options Options) error {
	isCurrent, err := options.hasFile(history.ManifestName)
	if err == nil && !isCurrent {
		err = convertArchive(ctx, options)
	}
	if err == nil {
		err = deleteEarlierFiles(options)
	}
	if err != nil {
		return fmt.Errorf("migrate the archive of an earlier release: %w", err)
	}
	return nil
}

func deleteEarlierFiles(options Options) (err error) {
	for _, name := range []string{certificatesName, finalityName, floorName, voidsName, incompleteName, verifiedName} {
		err = errors.Join(err, os.RemoveAll(options.getPath(name)))
	}
	return err
}

// conversion is one run over an archive without a manifest.
type conversion struct {
	Options
	earlier  EarlierProofs
	blocks   *history.Blocks
	tail     *history.Tail
	segments *history.Segments
	// surplus is nil if the archive is verified.
	surplus *surplusCheck
}

func convertArchive(ctx context.Context, options Options) error {
	if files, err := os.ReadDir(options.Directory); len(files) == 0 {
		return ignoreNotExist(err)
	}
	options.Logger.Info("migrating the archive", "directory", options.Directory)
	c := &conversion{Options: options, earlier: InspectEarlierProofs(options.Directory, options.Genesis)}
	if err := c.openSegments(); err != nil {
		return err
	}
	isVerified, err := c.hasFile(verifiedName)
	if err == nil && !isVerified {
		c.surplus, err = newSurplusCheck(c)
	}
	if err != nil {
		return err
	}
	for _, name := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		if err := c.convertIndexFiles(c.getPath(name)); err != nil {
			return err
		}
		if err := c.surplus.removeForeignIndex(ctx, name); err != nil {
			return err
		}
	}
	if err := c.sealBlockFiles(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (c *conversion) openSegments() (err error) {
	if c.tail, err = history.OpenTail(c.Directory, c.Disk); err != nil {
		return err
	}
	if err := c.tail.CheckFullyRead(); err != nil {
		return err
	}
	var failedRead error
	c.blocks, err = history.OpenBlocks(c.getPath(datadir.BlocksName), history.BlocksOptions{
		Verifier: c.Verifier, Logger: c.Logger, Disk: c.Disk, IsStrict: true,
		ReadProofs: func(number uint64) history.BlockProofs {
			proofs, err := c.earlier.Read(history.Range{First: number, Last: number})
			failedRead = cmp.Or(failedRead, err)
			return c.tail.Read(number).Merge(proofs[0])
		},
	})
	if err := cmp.Or(err, failedRead); err != nil {
		return err
	}
	c.segments = history.NewSegments(c.blocks, c.tail)
	return nil
}

func (c *conversion) openIndex(name string) (*history.Index, error) {
	options := history.IndexOptions{Logger: c.Logger, Disk: c.Disk, IsStrict: true}
	if name != datadir.PrunedIndexName {
		return history.OpenIndex(c.getPath(name), options)
	}
	pruned, err := history.OpenPrunedIndex(c.getPath(name), options)
	return pruned.Index, err
}

// sealBlockFiles moves the proofs into the tail, one slot file at a time, and from there into the block files. Those of
// blocks that are not stored stay in the tail.
func (c *conversion) sealBlockFiles(ctx context.Context) error {
	ranges, err := c.earlier.listRanges()
	if err != nil {
		return err
	}
	for _, blocks := range ranges {
		proofs, err := c.earlier.Read(blocks)
		if err != nil {
			return err
		}
		for index := range proofs {
			if proofs[index], err = c.surplus.omitForeignCertificates(proofs[index]); err != nil {
				return err
			}
		}
		if err := c.segments.WriteProofs(proofs); err != nil {
			return err
		}
		if err := c.segments.Seal(ctx, history.SealOptions{EndBlock: blocks.Last + 1}); err != nil {
			return err
		}
	}
	return nil
}

func (c *conversion) writeManifest() error {
	isIncomplete, err := c.hasFile(incompleteName)
	if err != nil {
		return err
	}
	// A release before 872b478 copied no proofs to a replaced disk.
	manifest := history.Manifest{LacksProofs: isIncomplete || c.surplus != nil}
	// The running store derives the floor and copies the marks again if their files are corrupt.
	if manifest.Floor, err = readCheckedFile[uint64](c.getPath(floorName)); err != nil {
		return err
	}
	if manifest.Voids, err = readCheckedFile[history.VoidSet](c.getPath(voidsName)); err != nil {
		return err
	}
	file, _ := history.OpenManifest(c.Directory, c.Disk, manifest)
	return file.Save()
}
