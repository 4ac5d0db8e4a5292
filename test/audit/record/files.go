package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"
	"unsafe"

	"github.com/google/renameio/v2"
)

// Names of the files in a record. Each process writes into a subdirectory of its own.
const (
	PlanFile        = "plan.json"
	SummaryFile     = "summary.json"
	ChainFile       = "chain.json"
	CallsFile       = "calls.bin"
	PaymentsFile    = "payments.bin"
	BlocksFile      = "blocks.jsonl"
	StatusesFile    = "statuses.jsonl"
	HeadsFile       = "heads.jsonl"
	VoidsFile       = "voids.jsonl"
	ProvisionalFile = "provisional.jsonl"
	ProbesFile      = "probes.jsonl"
	ReadersFile     = "readers.jsonl"
	HistoryFile     = "history.jsonl"
	StallsFile      = "stalls.jsonl"
	FaultsFile      = "faults.jsonl"

	IntentsFile       = "intents.jsonl"
	IntentAnswersFile = "intent-answers.jsonl"
	StateReadsFile    = "state-reads.jsonl"
	ListingsFile      = "listings.jsonl"
	AccessFile        = "access.jsonl"
	UploadsFile       = "uploads.jsonl"
)

const (
	flushInterval = 200 * time.Millisecond
	bufferBytes   = 1 << 20
)

// Writer appends to the files of one directory, and flushes them every flushInterval. It is safe for concurrent use.
// It keeps the first error and returns it from Close.
type Writer struct {
	directory string
	mutex     sync.Mutex
	files     map[string]*os.File
	buffers   map[string]*bufio.Writer
	err       error
	isClosed  bool
}

// CreateWriter creates directory, which must not exist, so that no record is overwritten.
func CreateWriter(directory string) (*Writer, error) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(directory), 0o755), os.Mkdir(directory, 0o755)); err != nil {
		return nil, err
	}
	w := &Writer{directory: directory, files: map[string]*os.File{}, buffers: map[string]*bufio.Writer{}}
	go func() {
		for w.flushBuffers() {
			time.Sleep(flushInterval)
		}
	}()
	return w, nil
}

func (w *Writer) flushBuffers() (isOpen bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, buffer := range w.buffers {
		w.keepError(buffer.Flush())
	}
	return !w.isClosed
}

func (w *Writer) keepError(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *Writer) appendBytes(name string, data []byte, encodingError error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.keepError(encodingError)
	if w.isClosed || w.err != nil {
		return
	}
	if w.buffers[name] == nil {
		file, err := os.Create(filepath.Join(w.directory, name))
		if err != nil {
			w.keepError(err)
			return
		}
		w.files[name], w.buffers[name] = file, bufio.NewWriterSize(file, bufferBytes)
	}
	_, err := w.buffers[name].Write(data)
	w.keepError(err)
}

// AppendJSON appends value as one line to the file name.
func (w *Writer) AppendJSON(name string, value any) {
	line, err := json.Marshal(value)
	w.appendBytes(name, append(line, '\n'), err)
}

// Row is a type that is stored in its memory layout, which is the same on amd64 and arm64.
// A run has 50 million rows of each, and encoding/binary needs about a microsecond for one.
type Row interface{ Call | ChainPayment }

func getRowBytes[T Row](rows []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*int(unsafe.Sizeof(rows[0])))
}

// AppendRows appends rows to the file name.
func AppendRows[T Row](w *Writer, name string, rows ...T) {
	w.appendBytes(name, getRowBytes(rows), nil)
}

// Close flushes and closes all files. Later appends are ignored.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	for name, file := range w.files {
		w.keepError(errors.Join(w.buffers[name].Flush(), file.Sync(), file.Close()))
	}
	clear(w.files)
	clear(w.buffers)
	return w.err
}

// WriteJSON replaces the file at path.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644)
}

// ReadJSON reads the file at path.
func ReadJSON[T any](path string) (value T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("parse %s: %w", path, err)
	}
	return value, nil
}

// ListFiles returns the paths of the files called name in all subdirectories of directory.
func ListFiles(directory, name string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var paths []string
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name(), name)
		if _, err := os.Stat(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths, err
}

func scanFiles(directory, name string, scan func(*bufio.Reader) error) error {
	paths, err := ListFiles(directory, name)
	if err != nil {
		return err
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(scan(bufio.NewReaderSize(file, bufferBytes)), file.Close()); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	return nil
}

// ReadLines returns the lines of all files called name. It ignores a truncated last line, which a killed process leaves.
func ReadLines[T any](directory, name string) (values []T, err error) {
	err = scanFiles(directory, name, func(reader *bufio.Reader) error {
		for {
			line, err := reader.ReadBytes('\n')
			if errors.Is(err, io.EOF) && !json.Valid(line) {
				return nil
			} else if err != nil && !errors.Is(err, io.EOF) {
				return err
			} else if len(bytes.TrimSpace(line)) == 0 {
				continue
			}
			var value T
			if err := json.Unmarshal(line, &value); err != nil {
				return err
			}
			values = append(values, value)
		}
	})
	return values, err
}

// ScanRows visits the rows of all files called name. It ignores a truncated last row.
func ScanRows[T Row](directory, name string, visit func(*T)) error {
	row := make([]T, 1)
	return scanFiles(directory, name, func(reader *bufio.Reader) error {
		for {
			if _, err := io.ReadFull(reader, getRowBytes(row)); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return nil
			} else if err != nil {
				return err
			}
			visit(&row[0])
		}
	})
}
