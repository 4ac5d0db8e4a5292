package diskio

import (
	"errors"
	"os"
)

// Device performs the two operations that decide what a power loss leaves, and may fail reads.
type Device interface {
	WriteAt(file *os.File, data []byte, offset int64) error
	// Sync makes the contents of a file, or the entries of a directory, durable.
	Sync(file *os.File) error
	// CheckRead returns the error of a read of byteCount bytes at offset, or nil to let it proceed.
	CheckRead(file *os.File, offset int64, byteCount int) error
}

// Disk writes files through a Device, so that a simulation can fail and lose writes. The zero value uses the operating
// system, as do the functions of this package with the names of its methods.
type Disk struct {
	Device Device
}

// WriteAt writes all of data.
func (d Disk) WriteAt(file *os.File, data []byte, offset int64) error {
	if d.Device != nil {
		return d.Device.WriteAt(file, data, offset)
	}
	_, err := file.WriteAt(data, offset)
	return err
}

// Sync makes the contents of a file, or the entries of a directory, durable.
func (d Disk) Sync(file *os.File) error {
	if d.Device != nil {
		return d.Device.Sync(file)
	}
	return file.Sync()
}

// SyncData makes the data of file durable, with the metadata that is needed to read it.
func (d Disk) SyncData(file *os.File) error {
	if d.Device != nil {
		return d.Device.Sync(file)
	}
	return SyncData(file)
}

// SyncPath is Sync for the file or the directory at path.
func (d Disk) SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(file), file.Close())
}
