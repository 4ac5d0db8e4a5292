package producernode

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/notefile"
)

// ConfirmDiskPath is the path on a producer's admin port that takes, by POST, an operator's word that the disk is current.
// Its parameter producer must be the result of GetProducerIdentity.
const ConfirmDiskPath = "/confirm-disk"

// GetProducerIdentity names a producer among those of all chains.
func GetProducerIdentity(producer *config.Node) string {
	return fmt.Sprintf("%x-%s", producer.Genesis.ComputeHash(), producer.ID)
}

// GetVoteNotePath returns the file of a producer's rotation.VoteNote. It does not depend on the data directory, so a run from another one replaces the note.
func GetVoteNotePath(producer *config.Node) string {
	return notefile.GetPath(GetProducerIdentity(producer))
}

// voteNoteRecord ties a note to the path of its data directory. A copy of a whole cluster at another path is then unproven, not known to be old.
type voteNoteRecord struct {
	Note              rotation.VoteNote
	DirectoryChecksum uint32
}

// HasVoteNote reports whether this machine has the note of a vote of the producer. It creates no file.
func HasVoteNote(producer *config.Node) bool {
	info, err := os.Stat(GetVoteNotePath(producer))
	return err == nil && info.Size() > 0
}

// openVoteNote returns the note of the previous process, or nil. A producer without a note is safe, so a failure is only logged.
func (s *sealer) openVoteNote() *rotation.VoteNote {
	file, record, err := notefile.Open(GetVoteNotePath(s.Node))
	if err != nil {
		s.logVoteNoteFailure(err)
		return nil
	}
	s.voteNote, s.Closers = file, append(s.Closers, file.Close)
	s.directoryChecksum = diskio.ComputeChecksum([]byte(s.DataDirectory))
	var stored voteNoteRecord
	if rlp.DecodeBytes(record, &stored) != nil || stored.DirectoryChecksum != s.directoryChecksum {
		return nil
	}
	return &stored.Note
}

func (s *sealer) logVoteNoteFailure(err error) {
	s.Logger.Warn("cannot keep the vote note: the next start needs the answers of more producers", "error", err)
}

// StoreVoteNote implements producer.Environment.
func (s *sealer) StoreVoteNote(note rotation.VoteNote) {
	if s.voteNote == nil {
		return
	}
	if err := s.voteNote.Write(chain.MustEncodeRLP(&voteNoteRecord{note, s.directoryChecksum})); err != nil {
		// The note that remains would prove a disk that lacks the next votes, so none may follow it.
		removeError := os.Remove(GetVoteNotePath(s.Node))
		if removeError != nil && !errors.Is(removeError, fs.ErrNotExist) {
			panic(fmt.Errorf("cannot write or remove the vote note: %w", errors.Join(err, removeError)))
		}
		s.voteNote = nil
		s.logVoteNoteFailure(err)
	}
}

func (s *sealer) serveConfirmDisk(writer http.ResponseWriter, request *http.Request) {
	if identity := GetProducerIdentity(s.Node); request.URL.Query().Get("producer") != identity {
		http.Error(writer, "this admin port belongs to "+identity, http.StatusConflict)
		return
	}
	result := make(chan error, 1)
	s.loop.Schedule(func(monotime.Time) { result <- s.machine.ConfirmDisk() })
	select {
	case <-request.Context().Done():
	case err := <-result:
		if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	}
}
