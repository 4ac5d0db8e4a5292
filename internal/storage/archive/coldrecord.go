package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	storageRecordName    = "storage.json"
	storageRecordVersion = 1
	maxPreviousURLCount  = 4
)

// storageRecord is what a producer remembers of the object storage across a restart and a change of its URL. The
// manifest has what applies to one URL only.
type storageRecord struct {
	Version int
	// URLs holds the current URL and the earlier ones, newest first.
	URLs []string
	// These are described at coldHistory.
	Seen, Lost, Corrupt, Unsigned, Indexed history.Coverage
}

type storageRecordFile struct {
	mutex sync.Mutex
	urls  []string
	// stored is the contents of the file, or nil if they are unknown.
	stored []byte
}

func (c *coldHistory) readRecord() (record storageRecord, _ error) {
	contents, err := os.ReadFile(c.getPath(storageRecordName))
	if err != nil {
		return record, err
	}
	if err := json.Unmarshal(contents, &record); err != nil {
		return storageRecord{}, err
	}
	if record.Version != storageRecordVersion {
		return storageRecord{}, fmt.Errorf("its version is %d, expected %d", record.Version, storageRecordVersion)
	}
	return record, nil
}

// loadRecord goes on without an unreadable record, whose blocks the scrub finds again.
func (c *coldHistory) loadRecord() {
	record, err := c.readRecord()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Error("the record of the object storage is unreadable", "path", c.getPath(storageRecordName),
			"error", err)
	}
	// The manifest may be that of an earlier URL.
	c.seen.set(record.Seen.Merge(c.manifest.Get().Storage.Checked))
	c.lost.add(record.Lost)
	c.corrupt.add(record.Corrupt)
	// Only an earlier release advances the manifest without the record. It signs no file, and may have merged any.
	written := c.manifest.Get().Storage.Indexed
	c.unsigned.add(record.Unsigned)
	if len(written.Subtract(record.Indexed)) > 0 {
		c.unsigned.add(written)
	}
	c.indexed.add(record.Indexed.Merge(written))
	c.record = &storageRecordFile{urls: []string{c.storage.GetURL()}}
	for _, url := range record.URLs {
		if slices.Contains(c.record.urls, url) || len(c.previousStorages) == maxPreviousURLCount {
			continue
		}
		if previous, err := coldstore.Open(url, c.options.Genesis); err == nil {
			c.record.urls = append(c.record.urls, url)
			c.previousStorages = append(c.previousStorages, previous)
		}
	}
}

// saveRecord writes nothing if the file is current.
func (c *coldHistory) saveRecord() error {
	c.record.mutex.Lock()
	defer c.record.mutex.Unlock()
	contents, err := json.Marshal(storageRecord{
		Version: storageRecordVersion, URLs: c.record.urls,
		Seen: c.listSeenBlocks(), Lost: c.lost.get(), Corrupt: c.corrupt.get(),
		Unsigned: c.unsigned.get(), Indexed: c.indexed.get(),
	})
	if err != nil || bytes.Equal(contents, c.record.stored) {
		return err
	}
	c.record.stored = nil
	err = c.options.disk.WriteFile(c.getPath(storageRecordName), func(file io.Writer) error {
		_, err := file.Write(contents)
		return err
	})
	if err == nil {
		c.record.stored = contents
	}
	return err
}

// listSeenBlocks returns the blocks that have had an object, at any URL.
func (c *coldHistory) listSeenBlocks() history.Coverage { return c.seen.get().Merge(c.checked.get()) }

// listOffloadedBlocks returns the blocks that the retention has left to a storage at any URL, unless they are known to
// be lost. The entry store may still have them, but not their certificates. c may be nil.
func (c *coldHistory) listOffloadedBlocks() history.Coverage {
	if c == nil {
		return nil
	}
	return c.indexed.get().Subtract(c.lost.get())
}

// listMissingBlocks returns the blocks whose object is lost, corrupt or outdated, and which the local disk lacks.
func (c *coldHistory) listMissingBlocks() history.Coverage {
	return c.lost.get().Merge(c.corrupt.get()).Merge(c.outdated.get()).Subtract(c.blocks.GetCoverage())
}
