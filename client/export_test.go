package client

// LimitCachedOutcomes makes the Client evict statuses early.
func (c *Client) LimitCachedOutcomes(capacity int) { c.outcomes = newOutcomeCache(capacity) }

const WitnessCheckPeriod = witnessCheckPeriod
