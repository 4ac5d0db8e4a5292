package check

import (
	"encoding/json"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
	"github.com/zamora-pay/zanzibar/test/audit/schedule"
)

// featureCorruptions each need a record of a run with the feature of their check.
var featureCorruptions = []Corruption{
	{"an envelope executes after validBefore", LedgerRules,
		editFinalIntent(record.Transfer, func(intent *record.Intent) { intent.ValidBefore = 1 })},
	{"an envelope executes before validAfter", LedgerRules,
		editFinalIntent(record.Transfer, func(intent *record.Intent) { intent.ValidAfter = 1 << 40 })},
	{"an envelope skips a nonce of its key", LedgerRules,
		editFinalIntent(record.Transfer, func(intent *record.Intent) { intent.NonceKey, intent.Nonce = 77, 1 })},
	{"an intent executes under two hashes", LedgerRules, func(in *Input) {
		first := in.Intents[slices.IndexFunc(in.Intents, selectFinalIntents(in))]
		editFinalIntent(record.Transfer, func(intent *record.Intent) { intent.ID = first.ID.GetSibling() })(in)
		// The answers to the edited intent no longer have one.
		in.IntentAnswers, in.AccessProbes, in.Probes = nil, nil, nil
	}},
	{"a frozen account is paid", LedgerRules, editFinalIntent(record.Freeze, func(intent *record.Intent) {
		payment := record.Operation{Function: record.Transfer, To: intent.Operations[0].From}
		intent.Operations = append(intent.Operations, payment)
	})},
	{"an asset is overdrawn", LedgerRules,
		editFinalIntent(record.Burn, func(intent *record.Intent) { intent.Operations[0].Amount = 1 << 40 })},
	{"a spender has no allowance", LedgerRules,
		editFinalIntent(record.TransferFrom, func(intent *record.Intent) { intent.Sender = common.Address{1} })},
	{"another wallet than the issuer mints", LedgerRules,
		editFinalIntent(record.Mint, func(intent *record.Intent) { intent.Sender = common.Address{1} })},
	{"a hold ends twice", LedgerRules, editFinalIntent(record.Release, func(intent *record.Intent) {
		intent.Operations = append(intent.Operations, intent.Operations[0])
	})},
	{"holds expire early", HoldExpiry, func(in *Input) {
		in.Intents = slices.Clone(in.Intents)
		for index, intent := range in.Intents {
			in.Intents[index].Operations = slices.Clone(intent.Operations)
			in.Intents[index].Operations[0].ExpiresAt += 60
		}
	}},
	{"the holds of one block never expire", HoldExpiry, func(in *Input) {
		in.Blocks = slices.Clone(in.Blocks)
		index := slices.IndexFunc(in.Blocks, func(block record.Block) bool { return len(block.HoldExpiries) > 0 })
		in.Blocks[max(index, 0)].HoldExpiries = nil
	}},
	{"a header commits to another memo", Transfers, func(in *Input) {
		editFinalIntent(record.Transfer, func(intent *record.Intent) { intent.Operations[0].Memo = []byte{1} })(in)
		in.IntentAnswers, in.Probes = nil, nil
	}},
	{"a final receipt lacks its transfers", Transfers, func(in *Input) {
		in.IntentAnswers = editLast(in.IntentAnswers, func(answer record.IntentAnswer) bool {
			receipt := gjson.ParseBytes(answer.Result)
			return !answer.HasNoToken && receipt.Get("confirmation").Str == "final" &&
				receipt.Get("transfers.0").Exists()
		}, func(answer *record.IntentAnswer) { answer.Result = editObject(answer.Result, "transfers", nil) })
	}},
	{"a read of the ledger is wrong by one unit", LedgerState, func(in *Input) {
		in.StateReads = editLast(in.StateReads, func(read record.StateRead) bool { return read.Value != nil },
			func(read *record.StateRead) {
				read.Value = (*hexutil.Big)(new(big.Int).Add(read.Value.ToInt(), big.NewInt(1)))
			})
	}},
	{"a listing lacks a payment", Listings, func(in *Input) {
		in.Listings = editLast(in.Listings, func(listing record.Listing) bool { return len(listing.Hashes) > 0 },
			func(listing *record.Listing) { listing.Hashes = listing.Hashes[1:] })
	}},
	{"a stream repeats a final payment", Listings, func(in *Input) {
		in.Listings = editLast(in.Listings, func(listing record.Listing) bool { return listing.IsStream },
			func(listing *record.Listing) { listing.Hashes = slices.Concat(listing.Hashes[:1], listing.Hashes) })
	}},
	{"an intent executes after a permanent refusal", IntentAnswers, func(in *Input) {
		editIntentAnswer(in, "preconfirmed", func(answer *record.IntentAnswer) {
			answer.Result, answer.ErrorCode, answer.Error = nil, -32000, "nonce too low"
		})
	}},
	{"an intent is declined after it is final", IntentAnswers, func(in *Input) {
		editIntentAnswer(in, "final", func(answer *record.IntentAnswer) {
			answer.Result, answer.ErrorCode, answer.Error, answer.SentAt = nil, -32000, "insufficient funds", never
		})
	}},
	{"a receipt names the hash of another intent", IntentAnswers, func(in *Input) {
		editIntentAnswer(in, "final", func(answer *record.IntentAnswer) {
			answer.Result = editObject(answer.Result, "transactionHash", in.Intents[0].Hash)
		})
	}},
	{"an expired token is accepted", PrivateAccess, editAccessProbe(
		func(probe record.AccessProbe) bool { return probe.Credential == record.AddressToken },
		func(probe *record.AccessProbe) { probe.Credential = record.ExpiredToken })},
	{"a subscription outlasts its token", PrivateAccess, editAccessProbe(
		func(probe record.AccessProbe) bool { return probe.Credential == record.ExpiringToken },
		func(probe *record.AccessProbe) { probe.AnsweredAt = probe.SentAt + int64(2*time.Second) })},
	{"a token reads another address's balance", PrivateAccess, editAccessProbe(
		func(probe record.AccessProbe) bool { return probe.Method == "eth_call" && probe.Error == "" },
		func(probe *record.AccessProbe) { probe.Address = common.Address{1} })},
	{"a receipt is served without a token", PrivateAccess, editAccessProbe(isServedReceipt,
		func(probe *record.AccessProbe) { probe.Credential = record.NoToken })},
	{"a listing shows the transfer of another receiver", PrivateAccess, editAccessProbe(
		func(probe record.AccessProbe) bool {
			return probe.Method == "zanzibar_listPayments" && probe.Error == ""
		},
		func(probe *record.AccessProbe) { probe.Result = json.RawMessage(`{"payments":[{"transfers":[{}]}]}`) })},
	{"a block shows its transactions", PrivateAccess, editAccessProbe(
		func(probe record.AccessProbe) bool {
			return probe.Method == "eth_getBlockByNumber" && probe.Error == ""
		},
		func(probe *record.AccessProbe) { probe.Result = json.RawMessage(`{"transactions":["0x1"]}`) })},
	{"a refusal shows a balance without a token", PrivateAccess, func(in *Input) {
		in.IntentAnswers = editLast(in.IntentAnswers, func(answer record.IntentAnswer) bool {
			return answer.HasNoToken && parseReason(answer.Error) == "insufficient funds"
		}, func(answer *record.IntentAnswer) { answer.Error += ": have 17" })
	}},
	{"an expired payment is pruned", ExpiredHistory, func(in *Input) {
		in.Probes = slices.Clone(in.Probes)
		for index, probe := range in.Probes {
			if probe.IsSettled && probe.Method == record.MethodReceipt {
				in.Probes[index].Result, in.Probes[index].ErrorCode, in.Probes[index].Error = nil, -32001, "pruned"
			}
		}
	}},
	{"the storage lacks a block, without a fault", UploadDelay, func(in *Input) {
		in.Uploads = append(slices.Clone(in.Uploads), record.Upload{SentAt: never})
	}},
	{"no payment is preconfirmed while the storage is down", StorageOutage, func(in *Input) {
		from := in.Plan.StartAt - int64(time.Hour)
		to := from + int64(time.Minute)
		fault := schedule.Fault{ID: -1, Kind: schedule.Pause, Nodes: []string{record.Storage}}
		in.Steps = append(slices.Clone(in.Steps),
			schedule.Step{Action: schedule.ActionApply, Fault: fault, StartedAt: from, FinishedAt: from},
			schedule.Step{Action: schedule.ActionUndo, Fault: fault, StartedAt: to, FinishedAt: to})
	}},
}

func selectFinalIntents(in *Input) func(record.Intent) bool {
	isFinal := map[common.Hash]bool{}
	for _, block := range in.Blocks {
		for _, hash := range block.Hashes {
			isFinal[hash] = true
		}
	}
	return func(intent record.Intent) bool { return isFinal[intent.Hash] && !intent.IsPlain }
}

// editFinalIntent edits the last final envelope that starts with function.
func editFinalIntent(function record.Function, edit func(*record.Intent)) func(*Input) {
	return func(in *Input) {
		isFinal := selectFinalIntents(in)
		in.Intents = editLast(in.Intents, func(intent record.Intent) bool {
			return intent.Operations[0].Function == function && isFinal(intent)
		}, func(intent *record.Intent) {
			intent.Operations = slices.Clone(intent.Operations)
			edit(intent)
		})
	}
}

func editIntentAnswer(in *Input, confirmation string, edit func(*record.IntentAnswer)) {
	in.IntentAnswers = editLast(in.IntentAnswers, func(answer record.IntentAnswer) bool {
		return gjson.GetBytes(answer.Result, "confirmation").Str == confirmation
	}, edit)
}

func editAccessProbe(isSelected func(record.AccessProbe) bool, edit func(*record.AccessProbe)) func(*Input) {
	return func(in *Input) { in.AccessProbes = editLast(in.AccessProbes, isSelected, edit) }
}

func isServedReceipt(probe record.AccessProbe) bool {
	return probe.Method == record.MethodReceipt && gjson.ParseBytes(probe.Result).IsObject()
}

func editObject(document json.RawMessage, name string, value any) json.RawMessage {
	object := gjson.ParseBytes(document).Value().(map[string]any)
	edited, _ := json.Marshal(setField(name, value)(object)) // Decoded JSON always encodes.
	return edited
}
