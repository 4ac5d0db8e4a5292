package node

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/rlp"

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

// GetVoteNotePath returns the file of a producer's rotation.VoteNote. It does not depend on the data directory, so all copies of that meet one note.
func GetVoteNotePath(producer *config.Node) string {
	return filepath.Join(notefile.Directory, fmt.Sprintf("zanzibar-%d-%s", os.Geteuid(), GetProducerIdentity(producer)))
}

// openVoteNote returns the note of the previous process, or nil. A producer without a note is safe, so a failure is only logged.
func (s *sealer) openVoteNote() *rotation.VoteNote {
	file, record, err := notefile.Open(GetVoteNotePath(s.Node))
	if err != nil {
		s.logVoteNoteFailure(err)
		return nil
	}
	s.voteNote, s.closers = file, append(s.closers, file.Close)
	note := new(rotation.VoteNote)
	if rlp.DecodeBytes(record, note) != nil {
		return nil
	}
	return note
}

func (s *sealer) logVoteNoteFailure(err error) {
	s.logger.Warn("cannot keep the vote note: the next start needs the answers of both other producers", "error", err)
}

// StoreVoteNote implements producer.Environment.
func (s *sealer) StoreVoteNote(note rotation.VoteNote) {
	if s.voteNote == nil {
		return
	}
	if err := s.voteNote.Write(chain.MustEncodeRLP(&note)); err != nil {
		// The note that remains would prove a disk that lacks the next votes.
		s.voteNote, _ = nil, os.Remove(GetVoteNotePath(s.Node))
		s.logVoteNoteFailure(err)
	}
}

func (s *sealer) serveConfirmDisk(writer http.ResponseWriter, request *http.Request) {
	if identity := GetProducerIdentity(s.Node); request.URL.Query().Get("producer") != identity {
		http.Error(writer, "this admin port belongs to "+identity, http.StatusConflict)
		return
	}
	result := make(chan error, 1)
	s.loop.schedule(func(monotime.Time) { result <- s.machine.ConfirmDisk() })
	select {
	case <-request.Context().Done():
	case err := <-result:
		if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	}
}
