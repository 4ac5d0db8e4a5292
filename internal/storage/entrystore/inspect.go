package entrystore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Read returns the contents of the store in directory, which are empty if that is missing. It changes no file.
//
// Beside a process that writes the store, the result is no snapshot: it lacks the segments that were recycled
// meanwhile, and may report those as damage.
func Read(directory string, logger *slog.Logger) (*Contents, error) {
	var entries []*chain.Entry
	contents, err := Visit(directory, logger, func(entry *chain.Entry) { entries = append(entries, entry) })
	if err == nil {
		contents.Entries = entries
	}
	return contents, err
}

// Visit is Read that passes the entries to visit instead of returning them, and so holds one segment at a time.
func Visit(directory string, logger *slog.Logger, visit func(*chain.Entry)) (*Contents, error) {
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read entry store %s: %w", directory, err)
	}
	store := &Store{directory: directory, options: Options{Logger: logger}, ctx: context.Background()}
	var recovered recovery
	for _, file := range files {
		number, isSegment := parseSegmentName(file.Name())
		if !isSegment {
			continue
		}
		err := store.readSegments(&recovered, []uint64{number})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read entry store %s: %w", directory, err)
		}
		for _, entry := range recovered.contents.Entries {
			visit(entry)
		}
		recovered.contents.Entries = nil
	}
	recovered.contents.IsDamaged = recovered.describeDamage() != ""
	return &recovered.contents, nil
}
