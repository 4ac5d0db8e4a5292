package check

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
	"github.com/zamora-pay/zanzibar/test/audit/schedule"
)

// Corruption changes a record into one that breaks a promise, which shows that Check can fail.
type Corruption struct {
	Description string
	Check       Name
	// apply replaces fields of a shallow copy, so it must not write to the elements of its slices.
	apply func(*Input)
}

// RequireReport returns an error unless the corrupted input has more violations of the check than baseline, the report of input.
func (c Corruption) RequireReport(input Input, baseline *Report, clockError time.Duration) error {
	c.apply(&input)
	report, err := Run(input, clockError)
	if err == nil && report.Results[c.Check].ViolationCount <= baseline.Results[c.Check].ViolationCount {
		return fmt.Errorf("the check %s did not report the corruption %q", c.Check, c.Description)
	}
	return err
}

// ListCorruptions returns at least one corruption for each check, for the record whose report is baseline.
func ListCorruptions(baseline *Report) []Corruption {
	list := slices.DeleteFunc(slices.Concat(corruptions, featureCorruptions), func(corruption Corruption) bool {
		return baseline.Results[corruption.Check] == nil
	})
	if baseline.Results[KeyChanges].CaseCount == 0 {
		return list
	}
	return append(list, keyCorruptions...)
}

// keyCorruptions need a record with proofs from after a key change.
var keyCorruptions = []Corruption{
	{"a proof relies on a replaced key", KeyChanges, editChangedProof(setField("configChanges", []any{}))},
	{"a proof relies on a key that the chain never recorded", KeyChanges, func(in *Input) { in.Chain.Changes = nil }},
	{"a proof has a change with a wrong approval", Finality, editChangedProof(editList("configChanges", func(changes []any) []any {
		editList("approvals", repeatFirstSignature)(changes[0].(map[string]any))
		return changes
	}))},
}

// Most corruptions change a single answer.
var corruptions = []Corruption{
	{"a shard did not end", RecordComplete, func(in *Input) { in.Summaries = nil }},
	{"no seal is shown for 1.7 s", SealGap, hideSeals},
	{"a majority of the brokers is down for the whole run", Durability, func(in *Input) {
		addFault(in, schedule.Fault{Kind: schedule.Kill, Nodes: in.Plan.Cluster.ListNames(record.Broker)[len(in.Plan.Genesis.BrokerKeys)/2:]})
	}},
	{"a gateway is frozen for the whole run", FrozenView, func(in *Input) {
		addFault(in, schedule.Fault{Kind: schedule.Freeze, Nodes: in.Plan.Cluster.ListNames(record.Gateway)[:1], Peers: in.Plan.Cluster.ListNames(record.Broker)})
	}},
	{"a preconfirmation has another index", HonoredOrVoid, editCall(record.OutcomePreconfirmed, func(call *record.Call) { call.Position.Index++ })},
	{"a void is first shown after the run", VoidDelay, addLateVoid},
	{"a preconfirmation is void without a fault", HonoredOrVoid, func(in *Input) {
		addLateVoid(in)
		in.Steps = nil
	}},
	{"a preconfirmation is void although only a broker is down", HonoredOrVoid, func(in *Input) {
		addLateVoid(in)
		in.Steps = nil
		addFault(in, schedule.Fault{Kind: schedule.Kill, Nodes: in.Plan.Cluster.ListNames(record.Broker)[:1]})
	}},
	{"a provisional block is empty before its mark", HonoredOrVoid, func(in *Input) {
		position := findLastPreconfirmation(in).Position
		in.ProvisionalBlocks = append(slices.Clone(in.ProvisionalBlocks), record.ProvisionalBlock{Number: position.Block, At: never})
		position.Index++
		in.VoidPolls = append(slices.DeleteFunc(slices.Clone(in.VoidPolls), func(poll record.VoidPoll) bool { return poll.Node == 0 }), record.VoidPoll{Marks: []record.Mark{{Position: position}}})
	}},
	{"a payment of an abandoned block is sealed again at the end of the run", OutcomeDelay, func(in *Input) {
		call, scan := findLastPreconfirmation(in), in.ScanCalls
		call.AnsweredAt = in.Plan.StartAt
		in.ScanCalls = func(visit func(*record.Call)) error {
			visit(&call)
			return scan(visit)
		}
		in.ProvisionalBlocks = append(slices.Clone(in.ProvisionalBlocks), record.ProvisionalBlock{At: call.AnsweredAt, HashPrefixes: []uint64{record.GetHashPrefix(call.Hash)}})
	}},
	{"the chain lacks a payment", OneOutcome, editPayment(func(*record.ChainPayment, func(*record.ChainPayment)) {})},
	{"the chain has a payment twice", OneOutcome, editPayment(func(payment *record.ChainPayment, visit func(*record.ChainPayment)) {
		visit(payment)
		visit(payment)
	})},
	{"a payment is sealed 31 s after its acceptance", OutcomeDelay,
		editCall(record.OutcomePreconfirmed, func(call *record.Call) {
			// The final receipt of a repeat keeps its time, which bounds that of the seal.
			if call.Outcome == record.OutcomePreconfirmed {
				call.AnsweredAt -= int64(31 * time.Second)
			}
		})},
	{"a refused payment is sealed", SendAnswers, editCall(record.OutcomePreconfirmed, func(call *record.Call) { call.Outcome = record.OutcomeRefused })},
	{"a final receipt has another block hash", SendAnswers, editCall(record.OutcomeFinal, func(call *record.Call) { call.BlockHashPrefix++ })},
	{"a final payment is unknown", Statuses, editProbe(record.MethodStatus, "final", func(result map[string]any) any {
		result["status"], result["finalHeight"] = "unknown", "0x0"
		return result
	})},
	{"a final payment is accepted, by a view with a quorum", Statuses, editProbe(record.MethodStatus, "final", func(result map[string]any) any {
		result["status"], result["finalHeight"], result["hasQuorum"] = "accepted", "0x0", true
		return result
	})},
	{"a final payment is rejected", OneOutcome, editProbe(record.MethodStatus, "final", setField("status", "rejected"))},
	{"a final payment has a null receipt", Reads, editProbe(record.MethodReceipt, "0x1", func(map[string]any) any { return nil })},
	{"a pending nonce is old", Reads, func(in *Input) {
		in.Probes = editLast(in.Probes, func(probe record.Probe) bool {
			return probe.Method == record.MethodReceipt && probe.IsSettled && gjson.GetBytes(probe.Result, "status").Exists()
		},
			func(probe *record.Probe) { probe.Method, probe.Result = record.MethodNonce, json.RawMessage(`"0x0"`) })
	}},
	{"a preconfirmation has two acks", Preconfirmation, editProbe(record.MethodPreconfirmation, "", editList("brokerAcks", func(acks []any) []any { return acks[:2] }))},
	{"a preconfirmation repeats an ack", Preconfirmation, editProbe(record.MethodPreconfirmation, "", editList("brokerAcks", func(acks []any) []any { return append(acks[:2], acks[1]) }))},
	{"a preconfirmation has another block", Preconfirmation, editProbe(record.MethodPreconfirmation, "", setField("blockNumber", "0xffffff"))},
	{"a finality proof repeats a signer", Finality, editProbe(record.MethodPaymentProof, "finality", editList("signatures", func(list []any) []any { return []any{list[0], list[0]} }))},
	{"a finality proof has a wrong signature", Finality, editProbe(record.MethodPaymentProof, "finality", editList("signatures", repeatFirstSignature))},
	{"a finality proof has a longer path", Finality, editProbe(record.MethodPaymentProof, "finality", editList("siblings", func(list []any) []any { return append(list, hexutil.Encode(make([]byte, 32))) }))},
	{"a final payment has no proof", ProofAvailable, editProbe(record.MethodPaymentProof, "finality", func(map[string]any) any { return nil })},
	{"a change has no approval", KeyChanges, func(in *Input) {
		in.Chain.Changes = append(slices.Clone(in.Chain.Changes), record.Change{Version: 1, Setting: "baseFee"})
	}},
	{"a node reports a final mark that the chain lacks", VoidMarks, func(in *Input) {
		in.VoidPolls = editLast(in.VoidPolls, func(poll record.VoidPoll) bool { return poll.Error == "" },
			func(poll *record.VoidPoll) {
				poll.Marks = []record.Mark{{Position: record.Position{Block: 1, Index: 1 << 30}, IsFinal: true}}
			})
	}},
	{"a final block cannot be read", ChainIntegrity, func(in *Input) { in.Blocks = slices.Delete(slices.Clone(in.Blocks), 1, 2) }},
	{"two scrubs miss a corrupt block", Scrub, func(in *Input) {
		producer := in.Plan.Cluster.ListIndexes(record.Producer)[0]
		addFault(in, schedule.Fault{Kind: schedule.CorruptDisk, Nodes: []string{in.Plan.Cluster.Nodes[producer].Name}})
		var samples []record.HistoryHealth
		for index, age := range []float64{9, 1, 9, 1} {
			samples = append(samples, record.HistoryHealth{Node: producer, At: in.Plan.StartAt + int64(index+1)*int64(100*time.Millisecond), ScrubAgeSeconds: age})
		}
		in.HistoryHealth = append(samples, in.HistoryHealth...)
	}},
	{"a balance is wrong by one unit", Accounts, func(in *Input) {
		in.Chain.Accounts = editLast(in.Chain.Accounts, func(account record.Account) bool { return account.Balance != nil },
			func(account *record.Account) {
				account.Balance = (*hexutil.Big)(new(big.Int).Add(account.Balance.ToInt(), big.NewInt(1)))
			})
	}},
	{"a reader's batch leaves a gap", SequenceReaders, editEvent("batch", "preconfirmed", func(event *record.ReaderEvent) { event.Position.Index++ })},
	{"a reader's block has other payments", SequenceReaders, editEvent("seal", "final", func(event *record.ReaderEvent) { event.PaymentsRoot[0]++ })},
	{"a merchant gets no final event", PaymentReaders, editEvent("payment", "final", func(event *record.ReaderEvent) { event.Confirmation = "void" })},
	{"a heartbeat comes after 600 ms", Heartbeats, func(in *Input) {
		index := slices.IndexFunc(in.ReaderEvents, func(event record.ReaderEvent) bool { return event.Wallets != nil })
		since := in.Plan.StartAt - int64(time.Hour)
		in.ReaderEvents = append(slices.Clone(in.ReaderEvents), record.ReaderEvent{Reader: in.ReaderEvents[max(index, 0)].Reader, Type: "silence", Since: since, At: since + int64(600*time.Millisecond)})
	}},
}

// editLast returns a copy of values in which the last selected one is edited.
func editLast[T any](values []T, isSelected func(T) bool, edit func(*T)) []T {
	values = slices.Clone(values)
	for index := len(values) - 1; index >= 0; index-- {
		if isSelected(values[index]) {
			edit(&values[index])
			break
		}
	}
	return values
}

func editEvent(eventType, confirmation string, edit func(*record.ReaderEvent)) func(*Input) {
	return func(in *Input) {
		in.ReaderEvents = editLast(in.ReaderEvents, func(event record.ReaderEvent) bool {
			return event.Type == eventType && event.Confirmation == confirmation
		}, edit)
	}
}

// editProbe edits the last object that method returned with that status or type.
func editProbe(method, statusOrType string, edit func(map[string]any) any) func(*Input) {
	return editResult(method, edit, func(result gjson.Result) bool {
		return result.IsObject() && (statusOrType == "" || result.Get("status").Str == statusOrType || result.Get("type").Str == statusOrType)
	})
}

// editChangedProof edits the last finality proof that has configChanges.
func editChangedProof(edit func(map[string]any) any) func(*Input) {
	return editResult(record.MethodPaymentProof, edit, func(result gjson.Result) bool {
		return result.Get("type").Str == "finality" && result.Get("configChanges").Exists()
	})
}

func editResult(method string, edit func(map[string]any) any, isSelected func(gjson.Result) bool) func(*Input) {
	return func(in *Input) {
		in.Probes = editLast(in.Probes, func(probe record.Probe) bool {
			return probe.Method == method && isSelected(gjson.ParseBytes(probe.Result))
		}, func(probe *record.Probe) {
			probe.Result, _ = json.Marshal(edit(gjson.ParseBytes(probe.Result).Value().(map[string]any))) // Decoded JSON always encodes.
		})
	}
}

func repeatFirstSignature(list []any) []any {
	list[1].(map[string]any)["signature"] = list[0].(map[string]any)["signature"]
	return list
}

func setField(name string, value any) func(map[string]any) any {
	return func(result map[string]any) any {
		result[name] = value
		return result
	}
}

func editList(name string, edit func([]any) []any) func(map[string]any) any {
	return func(result map[string]any) any {
		list, _ := result[name].([]any)
		return setField(name, edit(list))(result)
	}
}

// editCall edits all calls of the first payment that had the outcome.
func editCall(outcome record.Outcome, edit func(*record.Call)) func(*Input) {
	return func(in *Input) {
		scan := in.ScanCalls
		in.ScanCalls = func(visit func(*record.Call)) error {
			var id record.PaymentID
			return scan(func(call *record.Call) {
				if id == 0 && call.Outcome == outcome {
					id = call.ID
				}
				if call.ID == id {
					edit(call)
				}
				visit(call)
			})
		}
	}
}

// editPayment lets replace visit the first payment of the chain.
func editPayment(replace func(*record.ChainPayment, func(*record.ChainPayment))) func(*Input) {
	return func(in *Input) {
		scan := in.ScanPayments
		in.ScanPayments = func(visit func(*record.ChainPayment)) error {
			isReplaced := false
			return scan(func(payment *record.ChainPayment) {
				if isReplaced || payment.ID == record.HoldExpiryID {
					visit(payment)
				} else {
					isReplaced = true
					replace(payment, visit)
				}
			})
		}
	}
}

func addFault(in *Input, fault schedule.Fault) {
	fault.ID = -1
	from, to := in.Plan.StartAt-int64(time.Second), in.Plan.StartAt+int64(in.Plan.Duration)
	in.Steps = append(slices.Clone(in.Steps),
		schedule.Step{Action: schedule.ActionApply, Fault: fault, StartedAt: from, FinishedAt: from},
		schedule.Step{Action: schedule.ActionUndo, Fault: fault, StartedAt: to, FinishedAt: to})
}

// hideSeals removes all sightings during 1.7 s near the end of the load, when no fault is active.
func hideSeals(in *Input) {
	to := in.Plan.StartAt + int64(in.Plan.Duration) - int64(100*time.Millisecond)
	isHidden := func(at int64) bool { return at > to-int64(1700*time.Millisecond) && at < to }
	in.Heads = slices.DeleteFunc(slices.Clone(in.Heads), func(head record.Head) bool { return isHidden(head.At) })
	in.Statuses = slices.DeleteFunc(slices.Clone(in.Statuses), func(status record.Status) bool { return isHidden(status.AnsweredAt) })
	in.Stalls = slices.DeleteFunc(slices.Clone(in.Stalls), func(stall record.Stall) bool { return isHidden(stall.From) || isHidden(stall.To) })
}

// addLateVoid moves a preconfirmation to a position that a final mark covers, and shows that mark only after the run.
// findLastPreconfirmation returns the zero value if the calls cannot be read, which Run then reports.
func findLastPreconfirmation(in *Input) (last record.Call) {
	_ = in.ScanCalls(func(call *record.Call) {
		if call.Outcome == record.OutcomePreconfirmed && call.AnsweredAt > last.AnsweredAt {
			last = *call
		}
	})
	return last
}

func addLateVoid(in *Input) {
	mark := record.Mark{Position: record.Position{Block: in.Chain.Height + 1}, IsFinal: true}
	editCall(record.OutcomePreconfirmed, func(call *record.Call) { call.Position = mark.Position })(in)
	in.Chain.Marks = append(slices.Clone(in.Chain.Marks), mark)
	in.VoidPolls = append(slices.Clone(in.VoidPolls), record.VoidPoll{AnsweredAt: in.Plan.StartAt + int64(in.Plan.Duration), Marks: []record.Mark{mark}})
}
