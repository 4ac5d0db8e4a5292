package coldstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"path"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// An index is evidence that a payment does not exist, and its checksums stop no forger. So its producer signs a digest
// of each chunk of a file, and checks each chunk that it reads.

const (
	digestsSuffix  = ".digests"
	digestsVersion = 1
	// digestBytes of SHA-256 resist a second preimage.
	digestBytes = 16
	// A chunk is one page, and is doubled until a file has at most maxChunkCount. The digests stay in memory.
	maxChunkCount   = 1 << 21
	maxDigestsBytes = 2 * maxChunkCount * digestBytes
)

// fileDigests describes one index file. It is immutable.
type fileDigests struct {
	Version uint64
	// Key is that of the file, and so names its chain, its producer and its blocks.
	Key string
	// Generation and Height are those of the producer when it signed. Height selects its key.
	Generation, Height    uint64
	FileBytes, ChunkBytes uint64
	Digests               []byte
}

type signedDigests struct {
	File      fileDigests
	Signature chain.Signature
}

func (d *fileDigests) computeStatement() []byte {
	statement := sha256.Sum256(chain.MustEncodeRLP(d))
	return statement[:]
}

// clearForgedChunks takes whole chunks from offset on, and zeroes each that is not the signed one. It reports whether
// all are intact. A zeroed page fails its checksum, so the index rebuilds it from the parity page or drops the file.
func (d *fileDigests) clearForgedChunks(contents []byte, offset int64) (isIntact bool) {
	isIntact = true
	for index := uint64(offset) / d.ChunkBytes; len(contents) > 0; index++ {
		chunk := contents[:min(uint64(len(contents)), d.ChunkBytes)]
		contents = contents[len(chunk):]
		digest := sha256.Sum256(chunk)
		if !bytes.Equal(digest[:digestBytes], d.Digests[index*digestBytes:][:digestBytes]) {
			clear(chunk)
			isIntact = false
		}
	}
	return isIntact
}

// digestWriter computes the digests of what is written to it.
type digestWriter struct {
	file  fileDigests
	chunk hash.Hash
}

func newDigestWriter(key string, maxBytes int64) *digestWriter {
	chunkBytes := uint64(diskio.PageBytes)
	for chunkBytes*maxChunkCount < uint64(maxBytes) {
		chunkBytes *= 2
	}
	return &digestWriter{fileDigests{Version: digestsVersion, Key: key, ChunkBytes: chunkBytes}, sha256.New()}
}

func (w *digestWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count := min(uint64(len(rest)), w.file.ChunkBytes-w.file.FileBytes%w.file.ChunkBytes)
		w.chunk.Write(rest[:count])
		rest = rest[count:]
		w.file.FileBytes += count
		if w.file.FileBytes%w.file.ChunkBytes == 0 {
			w.finishChunk()
		}
	}
	return len(data), nil
}

func (w *digestWriter) finishChunk() {
	w.file.Digests = w.chunk.Sum(w.file.Digests)[:len(w.file.Digests)+digestBytes]
	w.chunk.Reset()
}

func (w *digestWriter) finish() fileDigests {
	if w.file.FileBytes%w.file.ChunkBytes != 0 {
		w.finishChunk()
	}
	return w.file
}

func (x *IndexStorage) getDigestsDirectory() string {
	return path.Join("digests", wire.Producer(x.options.Producer).String())
}

func (x *IndexStorage) getDigestsKey(name string) string {
	return path.Join(x.store.root, x.getDigestsDirectory(), name+digestsSuffix)
}

func (x *IndexStorage) isSignatureValid(signed *signedDigests) bool {
	return x.options.Verifier.VerifyProducer(x.options.Producer, chain.DomainStoredIndex, signed.File.Height,
		signed.File.computeStatement(), signed.Signature)
}

func (x *IndexStorage) signDigests(file fileDigests) (*signedDigests, error) {
	file.Generation, file.Height = x.options.GetPosition()
	signed := &signedDigests{file, x.options.Signer.Sign(chain.DomainStoredIndex, file.Height, file.computeStatement())}
	if !x.isSignatureValid(signed) {
		return nil, fmt.Errorf("sign %s: the producer lacks its signing key of block %d", file.Key, file.Height)
	}
	return signed, nil
}

// putDigests reads the object back.
func (x *IndexStorage) putDigests(ctx context.Context, name string, signed *signedDigests) error {
	if err := x.store.putContents(ctx, x.getDigestsKey(name), chain.MustEncodeRLP(signed), ""); err != nil {
		return err
	}
	_, err := x.readDigests(ctx, name)
	return err
}

// readDigests returns the digests of a file only if this producer has signed them for that name.
func (x *IndexStorage) readDigests(ctx context.Context, name string) (*signedDigests, error) {
	contents, err := x.store.read(ctx, x.getDigestsKey(name), 0, 0, maxDigestsBytes)
	if err != nil {
		return nil, err
	}
	signed := new(signedDigests)
	err = rlp.DecodeBytes(contents, signed)
	if err == nil && (signed.File.Version != digestsVersion || signed.File.Key != x.getKey(name) ||
		!x.isSignatureValid(signed)) {
		err = errors.New("they are not signed for this file")
	}
	if err != nil {
		return nil, x.store.ReportCorruption(fmt.Errorf("the digests of %s: %w", name, err))
	}
	return signed, nil
}
