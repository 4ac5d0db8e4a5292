package wire

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// Excerpts is what a light gateway gets in place of an Append or a FetchResult.
type Excerpts struct {
	Entries []*chain.Excerpt `proto:"1"`
	// Result is nil for an Append, which has one entry. Otherwise it is the FetchResult without its entries.
	Result *FetchResult `proto:"2,optional"`
}

func (*Excerpts) isMessage() {}

// Expand returns the message that m stands for, or nil if m is malformed.
func (m *Excerpts) Expand() Message {
	entries := make([]*chain.Entry, len(m.Entries))
	for index, excerpt := range m.Entries {
		entry, err := excerpt.BuildEntry()
		if err != nil {
			return nil
		}
		entries[index] = entry
	}
	if m.Result != nil {
		result := *m.Result
		result.Entries = entries
		return &result
	}
	if len(entries) != 1 {
		return nil
	}
	return &Append{Entry: entries[0]}
}

// LightGateways holds the gateways whose last probe of a node had IsLight. The zero value is empty.
type LightGateways struct{ isLight map[NodeID]bool }

// ObserveProbe records a probe from a link.
func (g *LightGateways) ObserveProbe(from Address, probe *Probe) {
	if from.Node.Role != RoleGateway || probe.IsLight == g.isLight[from.Node] {
		return
	}
	if g.isLight == nil {
		g.isLight = map[NodeID]bool{}
	}
	g.isLight[from.Node] = probe.IsLight
}

// Contains reports whether node is a light gateway.
func (g *LightGateways) Contains(node NodeID) bool { return g.isLight[node] }

// Adapt returns what to send to an address in place of message.
func (g *LightGateways) Adapt(to Address, message Message) Message {
	if to.Lane != LaneClient || !g.isLight[to.Node] {
		return message
	}
	switch message := message.(type) {
	case *Append:
		return newExcerpts(to.Node, nil, message.Entry)
	case *FetchResult:
		result := *message
		result.Entries = nil
		return newExcerpts(to.Node, &result, message.Entries...)
	}
	return message
}

func newExcerpts(gateway NodeID, result *FetchResult, entries ...*chain.Entry) *Excerpts {
	excerpts := &Excerpts{Entries: make([]*chain.Excerpt, len(entries)), Result: result}
	for index, entry := range entries {
		excerpts.Entries[index] = chain.NewExcerpt(entry, uint8(gateway.Role), gateway.Index)
	}
	return excerpts
}
