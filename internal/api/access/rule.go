// Package access decides who may read what on a private node. A Verifier turns a JSON Web Token into a Grant, and
// each method has a Rule that says which grants may call it.
package access

// Rule says who may call a method on a private node. The zero value admits only operators.
type Rule uint8

// The rules. A poll is a call with which a stock client waits for a payment. That client reports any refusal of
// it as the failure of the payment, unless the refusal says that the outcome is unknown.
const (
	// RuleOperator needs an operator token.
	RuleOperator Rule = iota
	// RuleAddress needs a token, and the handler must check the addresses that its answer is about.
	RuleAddress
	// RuleAddressPoll is RuleAddress for a poll.
	RuleAddressPoll
	// RulePublic needs no token.
	RulePublic
	// RulePublicPoll is RulePublic for a poll, which is served with an expired token too.
	RulePublicPoll
)

// IsPublic reports whether the rule admits a call without a token.
func (r Rule) IsPublic() bool { return r == RulePublic || r == RulePublicPoll }

// IsPoll reports whether stock clients wait for a payment with calls of this rule.
func (r Rule) IsPoll() bool { return r == RuleAddressPoll || r == RulePublicPoll }

// Admits reports whether a call with grant may reach its handler.
func (r Rule) Admits(grant *Grant) bool {
	if r == RuleAddress || r == RuleAddressPoll {
		return grant != nil
	}
	return r.IsPublic() || grant.IsOperator()
}

func (r Rule) String() string {
	return [...]string{
		RuleOperator: "operator", RuleAddress: "address", RuleAddressPoll: "address poll",
		RulePublic: "public", RulePublicPoll: "public poll",
	}[r]
}
