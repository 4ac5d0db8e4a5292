package coldstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

// The state root covers neither the notices of a snapshot nor the length of its list of changes. So its uploader signs
// the SHA-256 of all its bytes. The key of a signature has that digest, so concurrent uploads do not disturb each other.

const (
	snapshotSignaturesDirectory = "digests/snapshots"
	snapshotSignatureVersion    = 1
	maxSnapshotSignatureBytes   = 256
)

type snapshotSignature struct {
	Version   uint64
	Producer  uint8
	Signature chain.Signature
}

func (s *Store) getSnapshotSignaturePrefix(id SnapshotID) string {
	return path.Join(s.root, snapshotSignaturesDirectory, fmt.Sprintf("%d-%d.", id.Generation, id.Height))
}

func (s *Store) getSnapshotSignatureKey(id SnapshotID, digest []byte) string {
	return fmt.Sprintf("%s%x.signature", s.getSnapshotSignaturePrefix(id), digest)
}

// SignSnapshot precedes the PutSnapshot of the file at filePath. limitWriter paces its read.
func (s *Store) SignSnapshot(
	ctx context.Context, filePath string, producer uint8, signer chain.Signer, limitWriter func(io.Writer) io.Writer,
) error {
	file, err := os.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	hashed := io.TeeReader(file, limitWriter(hash))
	seal, err := ledger.ReadSnapshotSeal(hashed, s.genesis)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, hashed); err != nil {
		return err
	}
	digest := hash.Sum(nil)
	signed := &snapshotSignature{
		snapshotSignatureVersion, producer, signer.Sign(chain.DomainStoredSnapshot, seal.Block, digest),
	}
	key := s.getSnapshotSignatureKey(SnapshotID{chain.GetGeneration(seal.Epoch), seal.Block}, digest)
	return s.putContents(ctx, key, chain.MustEncodeRLP(signed), "")
}

// IsSnapshotSigned reports whether a producer has signed the snapshot with the SHA-256 digest.
func (s *Store) IsSnapshotSigned(
	ctx context.Context, id SnapshotID, digest []byte, verifier *chain.Verifier,
) (bool, error) {
	contents, err := s.read(ctx, s.getSnapshotSignatureKey(id, digest), 0, 0, maxSnapshotSignatureBytes)
	if errors.Is(err, ErrAbsent) {
		return false, nil
	}
	var signed snapshotSignature
	isDecoded := rlp.DecodeBytes(contents, &signed) == nil && signed.Version == snapshotSignatureVersion
	return isDecoded &&
		verifier.VerifyProducer(signed.Producer, chain.DomainStoredSnapshot, id.Height, digest, signed.Signature), err
}

// checkSnapshotSignature fails with ErrCorrupt for an unsigned snapshot of a block of protocol version 3. No release
// that can seal one uploads such a snapshot. An earlier one may be the only state that is left, also after the activation.
func (s *Store) checkSnapshotSignature(
	ctx context.Context, id SnapshotID, digest []byte, seal *chain.Entry, schedule chain.Schedule,
) error {
	if id.Height == 0 {
		return nil
	}
	keys, err := newKeyFollower(schedule)
	if err != nil {
		return err
	}
	isSigned, err := s.IsSnapshotSigned(ctx, id, digest, keys.verifier)
	if err != nil || isSigned {
		return err
	}
	if seal.ProtocolVersion >= chain.ProtocolVersion3 {
		return s.ReportCorruption(fmt.Errorf("no producer has signed the snapshot of block %d", id.Height))
	}
	return nil
}

// ListSignedSnapshots returns those of ids that have a signature object, which it does not read.
func (s *Store) ListSignedSnapshots(ctx context.Context, ids []SnapshotID) (signed []SnapshotID, _ error) {
	signatures, err := s.list(ctx, snapshotSignaturesDirectory, "", maxListedCount, func(string) bool { return true })
	for _, id := range ids {
		if slices.ContainsFunc(signatures, func(signature objectstore.Object) bool {
			return strings.HasPrefix(signature.Key, s.getSnapshotSignaturePrefix(id))
		}) {
			signed = append(signed, id)
		}
	}
	return signed, err
}

// deleteSnapshot deletes the signatures last.
func (s *Store) deleteSnapshot(ctx context.Context, id SnapshotID) error {
	if err := s.delete(ctx, s.getSnapshotKey(id)); err != nil {
		return err
	}
	signatures, err := s.list(ctx, snapshotSignaturesDirectory, "", maxListedCount, func(key string) bool {
		return strings.HasPrefix(key, s.getSnapshotSignaturePrefix(id))
	})
	for _, signature := range signatures {
		err = errors.Join(err, s.delete(ctx, signature.Key))
	}
	return err
}
