package history

// ReadFloor returns the block number in the checked file at path, or 0 if there is no such file.
func ReadFloor(path string) (uint64, error) { return readCheckedFile[uint64](path) }

// WriteFloor replaces the file at path atomically.
func WriteFloor(path string, floor uint64) error { return writeCheckedFile(path, floor) }
