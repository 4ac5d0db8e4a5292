package gate

import "testing"

var provenClaim = View{IsFresh: true, HasClaim: true, IsAdvancing: true, IsPreferred: true}

func TestOnlyAProvenClaimYields(t *testing.T) {
	for bits := range 1 << 5 {
		isSet := func(bit int) bool { return bits>>bit&1 == 1 }
		input := Input{HasRecentPeerAck: isSet(0), View: View{isSet(1), isSet(2), isSet(3), isSet(4)}}
		if verdict := Evaluate(input); (verdict == Yield) != (input == Input{View: provenClaim}) {
			t.Errorf("Evaluate(%+v) is %s", input, verdict)
		}
	}
}

func TestVerdictNamesTheReason(t *testing.T) {
	for expected, input := range map[string]Input{
		"peer_ack":            {HasRecentPeerAck: true, View: provenClaim},
		"stale_view":          {View: View{HasClaim: true, IsAdvancing: true, IsPreferred: true}},
		"no_claim":            {View: View{IsFresh: true}},
		"claim_stalled":       {View: View{IsFresh: true, HasClaim: true, IsPreferred: true}},
		"claim_not_preferred": {View: View{IsFresh: true, HasClaim: true, IsAdvancing: true}},
		"yield":               {View: provenClaim},
	} {
		if verdict := Evaluate(input); verdict.String() != expected {
			t.Errorf("Evaluate(%+v) is %s, expected %s", input, verdict, expected)
		}
	}
}
