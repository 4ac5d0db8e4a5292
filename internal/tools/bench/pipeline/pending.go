package pipeline

import "time"

// pageLength is the number of consecutive ids that share one element of a map.
const pageLength = 256

type pendingPage struct {
	// queuedAt holds 1 plus the time in milliseconds, or 0 for a call that is not pending.
	queuedAt [pageLength]uint32
	count    int
}

// pendingCalls is a map from the id of a call to the time at which it was queued. Ids mostly ascend, so few accesses
// need the map itself. The zero value is empty.
type pendingCalls struct {
	pages map[uint32]*pendingPage
	// recent is nil, or the page with recentNumber. spare is nil, or an empty page that is not in pages.
	recent, spare *pendingPage
	recentNumber  uint32
}

func (p *pendingCalls) findPage(id uint32) *pendingPage {
	if p.recent == nil || p.recentNumber != id/pageLength {
		p.recentNumber = id / pageLength
		p.recent = p.pages[p.recentNumber]
	}
	return p.recent
}

func (p *pendingCalls) add(id uint32, now time.Duration) {
	page := p.findPage(id)
	if page == nil {
		page, p.spare = p.spare, nil
		if page == nil {
			page = new(pendingPage)
		}
		if p.pages == nil {
			p.pages = map[uint32]*pendingPage{}
		}
		p.pages[id/pageLength] = page
	}
	if page.queuedAt[id%pageLength] == 0 {
		page.count++
	}
	page.queuedAt[id%pageLength] = 1 + uint32(now.Milliseconds())
}

// remove reports whether the call was pending.
func (p *pendingCalls) remove(id uint32) bool {
	page := p.findPage(id)
	if page == nil || page.queuedAt[id%pageLength] == 0 {
		return false
	}
	page.queuedAt[id%pageLength] = 0
	page.count--
	if page.count == 0 {
		delete(p.pages, id/pageLength)
		p.recent, p.spare = nil, page
	}
	return true
}

// removeUntil removes and returns the calls that were queued up to the millisecond of cutoff.
func (p *pendingCalls) removeUntil(cutoff time.Duration) (ids []uint32) {
	for number, page := range p.pages {
		for offset, queuedAt := range &page.queuedAt {
			if queuedAt != 0 && time.Duration(queuedAt-1)*time.Millisecond <= cutoff {
				ids = append(ids, number*pageLength+uint32(offset))
			}
		}
	}
	for _, id := range ids {
		p.remove(id)
	}
	return ids
}
