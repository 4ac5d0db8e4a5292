package checkqueue

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// dominantCountPerWorker is the backlog of one source, 5 to 25 ms of work, from which it may be separated.
const dominantCountPerWorker = 512

// jobQueue holds the jobs of a checkQueue that have unassigned payments.
//
// It serves them in order of arrival, which keeps the nonces of a sender who uses several gateways in order. But a source
// that holds most of a long queue gets a list of its own, and half of the service. So a gateway that floods delays only
// itself. The jobs of one source always keep their order.
type jobQueue struct {
	// separate holds all jobs of one source, or none. shared holds the others.
	shared, separate jobList
	// counts holds the number of unassigned payments of each source. Sources have certificates, which bounds it.
	counts           map[wire.NodeID]int
	minDominantCount int
	// separateLead is the service of separate less that of shared, while both have jobs.
	separateLead int
}

type jobList struct {
	jobs                    []*verifyJob
	paymentCount, byteCount int
}

func newJobQueue(workerCount int) jobQueue {
	return jobQueue{counts: map[wire.NodeID]int{}, minDominantCount: workerCount * dominantCountPerWorker}
}

func (l *jobList) add(job *verifyJob) {
	l.jobs, l.paymentCount, l.byteCount = append(l.jobs, job), l.paymentCount+len(job.errors)-job.nextIndex, l.byteCount+job.byteCount
}

func (q *jobQueue) isEmpty() bool { return len(q.shared.jobs)+len(q.separate.jobs) == 0 }

func (q *jobQueue) isSeparate(source wire.NodeID) bool {
	return len(q.separate.jobs) > 0 && q.separate.jobs[0].from.Node == source
}

func (q *jobQueue) add(job *verifyJob) {
	source := job.from.Node
	if q.counts[source] += len(job.errors); q.isSeparate(source) {
		q.separate.add(job)
		return
	}
	q.shared.add(job)
	if count := q.counts[source]; len(q.separate.jobs) == 0 && count >= q.minDominantCount && 2*count > q.shared.paymentCount {
		jobs := q.shared.jobs
		q.shared, q.separateLead = jobList{}, 0
		for _, queued := range jobs {
			if queued.from.Node == source {
				q.separate.add(queued)
			} else {
				q.shared.add(queued)
			}
		}
	}
}

// takeChunk assigns the next payments of one job, up to maxCount. The queue is not empty.
func (q *jobQueue) takeChunk(maxCount int) chunk {
	list, direction := &q.shared, -1
	if len(q.shared.jobs) == 0 || len(q.separate.jobs) > 0 && q.separateLead < 0 {
		list, direction = &q.separate, 1
	}
	job := list.jobs[0]
	start, end := job.nextIndex, min(job.nextIndex+maxCount, len(job.errors))
	if len(q.shared.jobs) > 0 && len(q.separate.jobs) > 0 {
		q.separateLead += direction * (end - start)
	}
	list.paymentCount -= end - start
	q.counts[job.from.Node] -= end - start
	if job.nextIndex = end; end == len(job.errors) {
		list.jobs[0], list.jobs, list.byteCount = nil, list.jobs[1:], list.byteCount-job.byteCount
	}
	return chunk{job, start, end}
}

// countAhead returns the number of payments that would be checked before a new one of source.
func (q *jobQueue) countAhead(source wire.NodeID) int {
	own, other := q.shared.paymentCount, q.separate.paymentCount
	if q.isSeparate(source) {
		own, other = other, own
	}
	return own + min(own, other)
}

// removeStale removes and returns the jobs that have waited too long, or that exceed the bound on bytes, from the
// longer list first. It spares a job that has been started.
func (q *jobQueue) removeStale(now time.Time) (stale []*verifyJob) {
	lists := [...]*jobList{&q.separate, &q.shared}
	if q.shared.byteCount > q.separate.byteCount {
		slices.Reverse(lists[:])
	}
	for _, list := range lists {
		if len(list.jobs) == 0 {
			continue
		}
		first := min(list.jobs[0].nextIndex, 1)
		end := first
		for ; end < len(list.jobs) && (q.shared.byteCount+q.separate.byteCount > maxVerifyQueueBytes || now.Sub(list.jobs[end].queuedAt) > maxVerifyDelay); end++ {
			job := list.jobs[end]
			q.counts[job.from.Node] -= len(job.errors)
			stale, list.paymentCount, list.byteCount = append(stale, job), list.paymentCount-len(job.errors), list.byteCount-job.byteCount
		}
		list.jobs = slices.Delete(list.jobs, first, end)
	}
	return stale
}
