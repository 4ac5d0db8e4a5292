package check

import (
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	maxUploadDelay = int64(10 * time.Second)
	// faultRecoveryTime is how long after a fault a node may still refuse a call.
	faultRecoveryTime = int64(10 * time.Second)
)

// checkExpiredRead requires that a payment past the retention is still served, or refused only near a fault.
// The checks of the method judge the content of the answer.
func (c *checker) checkExpiredRead(p probeCase) {
	block := p.state.position.Block
	if c.Plan.RetentionBlocks == 0 || block == 0 || !c.isFinalBefore(block+c.Plan.RetentionBlocks, p.SentAt) {
		return
	}
	isRight := p.result.Type != gjson.Null || p.Method == record.MethodPreconfirmation
	if p.Error != "" {
		c.Counts["reads of expired payments that failed"]++
		isNearFault := c.allFaults.measureOverlap(p.SentAt-faultRecoveryTime, p.AnsweredAt) > 0
		isRight = isNearFault && (p.ErrorCode == 0 || p.ErrorCode == -32005)
	}
	c.expect(ExpiredHistory, isRight, p.describe)
}

// checkStorageOutages requires preconfirmations in each second of an outage that is near no other fault.
func (c *checker) checkStorageOutages() {
	const second = int64(time.Second)
	otherFaults := c.selectPossibleTimes(func(fault appliedFault) bool { return !fault.IsOnStorage() })
	for _, outage := range c.listOutages("", []string{record.Storage})[0] {
		for from := (outage.from/second + 1) * second; from+second < outage.to; from += second {
			if otherFaults.measureOverlap(from-sourceRecoveryTime, from+second) == 0 {
				c.expectf(StorageOutage, c.hasPreconfirmationInSecond[from/second],
					"no preconfirmation in the second from %s, when only the storage was down", c.formatTime(from))
			}
		}
	}
}

// checkUploads requires each final block in the storage in time. An outage of it, or of every quorum, does not count.
func (c *checker) checkUploads() {
	storageFaults := c.selectPossibleTimes(func(fault appliedFault) bool { return fault.IsOnStorage() })
	excuses := mergeIntervals(slices.Concat(storageFaults, findOverlaps(c.quorumFaults, len(c.quorumFaults))))
	for _, upload := range c.Uploads {
		var delay int64
		if c.isFinalBefore(upload.Height+1, upload.SentAt) {
			finalAt := c.finalAt[upload.Height+1]
			delay = upload.SentAt - finalAt - excuses.measureOverlap(finalAt, upload.SentAt)
		}
		c.updateMaximum("slowest upload", delay)
		c.expectf(UploadDelay, delay <= maxUploadDelay, "at %s, the storage lacked block %d, which was final for %v",
			c.formatTime(upload.SentAt), upload.Height+1, time.Duration(delay))
	}
}
