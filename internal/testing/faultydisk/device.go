// Package faultydisk simulates the disk under a real directory: it fills up, fails reads and syncs, and loses power.
//
// Reads, renames and deletions go to the real files, which play the page cache. The device records what each sync has
// made durable. A power loss builds a new directory from that, with a seeded choice of the later changes.
package faultydisk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// ErrPowerLoss is the result of every operation after a power loss.
var ErrPowerLoss = errors.New("the power is off")

// inode is one file, under whichever name.
type inode struct {
	// handle keeps the file readable, and its number from being used again.
	handle  *os.File
	info    fs.FileInfo
	durable []byte
	// isDirty holds the pages that the next sync writes. As on Linux, a failed sync empties it.
	isDirty map[int]bool
}

// listing maps the names of a directory to their files.
type listing map[string]*inode

// Device implements diskio.Device. It is safe for concurrent use.
type Device struct {
	root string
	mu   struct {
		sync.Mutex
		random *rand.Rand
		inodes []*inode
		// durableListings is by the path of the directory. Directories themselves are durable at once.
		durableListings map[string]listing
		// remainingCount is the number of operations before fault applies.
		remainingCount int
		fault          Fault
		// image is the directory that a power loss builds.
		image        string
		isPowerOff   bool
		isUnreadable ReadFault
	}
}

// Fault is what a Device does to an operation.
type Fault int

// The faults. FullDisk lasts until the next Inject, and the others hit one operation.
const (
	NoFault Fault = iota
	FullDisk
	FailedSync
	PowerLoss
)

// New returns the device of root, whose present files are durable. A power loss builds the directory image.
func New(root, image string, seed uint64) (*Device, error) {
	device := &Device{root: root}
	device.mu.random = rand.New(rand.NewPCG(seed, 0))
	device.mu.image = image
	listings, err := device.listAll()
	device.mu.durableListings = listings
	for _, file := range device.mu.inodes {
		file.durable = file.readCached()
	}
	return device, err
}

// Close releases the files.
func (d *Device) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range d.mu.inodes {
		_ = file.handle.Close()
	}
}

// Inject applies fault after operationCount more writes and syncs.
func (d *Device) Inject(fault Fault, operationCount int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mu.fault, d.mu.remainingCount = fault, operationCount
}

// ReadFault reports whether a read of byteCount bytes at offset of the file at path fails.
type ReadFault func(path string, offset int64, byteCount int) bool

// FailReads applies fault to all reads until the next call. nil ends the fault. No byte changes.
func (d *Device) FailReads(fault ReadFault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mu.isUnreadable = fault
}

// CheckRead implements diskio.Device.
func (d *Device) CheckRead(file *os.File, offset int64, byteCount int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.mu.isUnreadable != nil && d.mu.isUnreadable(file.Name(), offset, byteCount) {
		return &fs.PathError{Op: "read", Path: file.Name(), Err: syscall.EIO}
	}
	return nil
}

// IsPowerOff reports whether the image has been built.
func (d *Device) IsPowerOff() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.mu.isPowerOff
}

// CutPower builds the image now, unless the power is off already.
func (d *Device) CutPower() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.cutPower()
}

// beginOperation returns the fault that applies.
func (d *Device) beginOperation() (Fault, error) {
	if d.mu.isPowerOff {
		return PowerLoss, ErrPowerLoss
	}
	if d.mu.remainingCount > 0 {
		d.mu.remainingCount--
		return NoFault, nil
	}
	if d.mu.fault == PowerLoss {
		if err := d.cutPower(); err != nil {
			panic(fmt.Sprintf("build the image of %s: %v", d.root, err))
		}
		return PowerLoss, ErrPowerLoss
	}
	return d.mu.fault, nil
}

// WriteAt implements diskio.Device. On a full disk it writes a part of data.
func (d *Device) WriteAt(file *os.File, data []byte, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	fault, err := d.beginOperation()
	if err != nil {
		return err
	}
	var failure error
	if fault == FullDisk {
		data, failure = data[:d.mu.random.IntN(len(data)+1)&^(diskio.PageBytes-1)], syscall.ENOSPC
	}
	written, err := d.findOpenInode(file)
	if err != nil {
		return err
	}
	if written != nil && len(data) > 0 {
		for page := int(offset) / diskio.PageBytes; page*diskio.PageBytes < int(offset)+len(data); page++ {
			written.isDirty[page] = true
		}
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, failure)
}

// Sync implements diskio.Device.
func (d *Device) Sync(file *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	fault, err := d.beginOperation()
	if err != nil {
		return err
	}
	var failure error
	if fault == FailedSync {
		d.mu.fault, failure = NoFault, syscall.EIO
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		if failure == nil {
			d.mu.durableListings[file.Name()], failure = d.listDirectory(file.Name())
		}
		return failure
	}
	synced, err := d.findOpenInode(file)
	if synced == nil {
		return err
	}
	if failure == nil {
		cached := synced.readCached()
		synced.durable = synced.combine(cached, len(cached), func() bool { return true })
	}
	clear(synced.isDirty)
	return failure
}

func (n *inode) readCached() []byte {
	info, _ := n.handle.Stat()
	contents := make([]byte, info.Size())
	_, _ = n.handle.ReadAt(contents, 0)
	return contents
}

// combine returns size bytes: the durable ones, but for the dirty pages of cached that isWritten selects.
func (n *inode) combine(cached []byte, size int, isWritten func() bool) []byte {
	contents := make([]byte, size)
	copy(contents, n.durable)
	for _, page := range slices.Sorted(maps.Keys(n.isDirty)) {
		start := page * diskio.PageBytes
		if start < min(size, len(cached)) && isWritten() {
			copy(contents[start:], cached[start:min(len(cached), start+diskio.PageBytes)])
		}
	}
	return contents
}

// findOpenInode returns nil for a file that was deleted before the device saw it.
func (d *Device) findOpenInode(file *os.File) (*inode, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return d.findInode(info, file.Name())
}

func (d *Device) findInode(info fs.FileInfo, path string) (*inode, error) {
	for _, known := range d.mu.inodes {
		if os.SameFile(known.info, info) {
			return known, nil
		}
	}
	handle, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	added := &inode{handle: handle, info: info, isDirty: map[int]bool{}}
	d.mu.inodes = append(d.mu.inodes, added)
	return added, nil
}

func (d *Device) listDirectory(path string) (listing, error) {
	entries, err := os.ReadDir(path)
	files := listing{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || info.IsDir() {
			continue
		}
		file, err := d.findInode(info, filepath.Join(path, entry.Name()))
		if err != nil {
			return nil, err
		}
		if file != nil {
			files[entry.Name()] = file
		}
	}
	return files, err
}

func (d *Device) listAll() (map[string]listing, error) {
	listings := map[string]listing{}
	return listings, filepath.WalkDir(d.root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			listings[path], err = d.listDirectory(path)
		}
		return err
	})
}

func (d *Device) cutPower() error {
	if d.mu.isPowerOff {
		return nil
	}
	d.mu.isPowerOff = true
	listings, err := d.listAll()
	if err != nil {
		return err
	}
	isWritten := func() bool { return d.mu.random.IntN(2) == 0 }
	for _, path := range slices.Sorted(maps.Keys(listings)) {
		target := filepath.Join(d.mu.image, path[len(d.root):])
		if err := os.MkdirAll(target, diskio.DirectoryMode); err != nil {
			return err
		}
		files := combineListings(d.mu.durableListings[path], listings[path], isWritten)
		for _, name := range slices.Sorted(maps.Keys(files)) {
			file := files[name]
			cached := file.readCached()
			least, greatest := min(len(cached), len(file.durable)), max(len(cached), len(file.durable))
			size := []int{least, greatest, least + d.mu.random.IntN(greatest-least+1)}[d.mu.random.IntN(3)]
			contents := file.combine(cached, size, isWritten)
			if err := os.WriteFile(filepath.Join(target, name), contents, diskio.FileMode); err != nil {
				return err
			}
		}
	}
	return nil
}

// combineListings keeps or loses each change of a directory by itself, in any order. A rename is atomic, so names that
// share a file are decided together.
func combineListings(durable, cached listing, isWritten func() bool) listing {
	names := slices.Concat(slices.Collect(maps.Keys(durable)), slices.Collect(maps.Keys(cached)))
	slices.Sort(names)
	combined, isDecided := listing{}, map[string]bool{}
	var decide func(name string, source listing)
	decide = func(name string, source listing) {
		isDecided[name] = true
		if source[name] != nil {
			combined[name] = source[name]
		}
		for _, other := range names {
			isRenamed := durable[name] != nil && durable[name] == cached[other] ||
				cached[name] != nil && cached[name] == durable[other]
			if isRenamed && !isDecided[other] {
				decide(other, source)
			}
		}
	}
	for _, name := range names {
		switch {
		case isDecided[name]:
		case isWritten():
			decide(name, cached)
		default:
			decide(name, durable)
		}
	}
	return combined
}
