package producernode

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/producer"
)

// storedCertificatePollPeriod is the time between two offers of a certificate whose block the archive has not written.
const storedCertificatePollPeriod = 250 * time.Millisecond

// archiveStoredCertificates passes the certificates of the state record to the archive. After a crash they may exist nowhere else.
func (s *sealer) archiveStoredCertificates(stored *producer.Stored, finalBlock uint64) error {
	listed, err := stored.ListCertificates(finalBlock)
	for _, certificates := range listed {
		for _, detached := range certificates.Detached {
			s.archive.PutDetachedCertificate(detached)
		}
		if certificates.Attached == nil {
			continue
		}
		// Only the stored block shows whether the final chain holds the certified entries.
		s.RunTask(func() {
			for !s.archive.AcceptCertificates(s.Context, certificates) && ctxtime.Sleep(s.Context, storedCertificatePollPeriod) == nil {
			}
		})
	}
	return err
}
