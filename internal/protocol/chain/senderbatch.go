package chain

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
)

// PaymentCheck is one element of a call of CheckPayments.
type PaymentCheck struct {
	// The caller sets Payment.Raw, and Payment.Sender if a trusted node has recovered it.
	Payment *Payment
	// FeePayer comes with a Sender from a trusted node.
	FeePayer common.Address
	Error    error
}

// senderBatch holds the buffers for up to ecrecover.BatchCount payments.
type senderBatch struct {
	// parsed are the payments that passed the checks of ParsePayment.
	parsed []*Payment
	// requests[i] is the signature of unrecovered[i], which signs the hash of preimages[i].
	unrecovered []*PaymentCheck
	requests    []ecrecover.Request
	preimages   [][]byte
	// preimageBytes holds the preimages.
	preimageBytes []byte
	messages      [2 * ecrecover.BatchCount][]byte
	hashes        [2 * ecrecover.BatchCount]common.Hash
}

var senderBatches = sync.Pool{New: func() any { return new(senderBatch) }}

// CheckPayments does the work of ParsePayment, and of RecoverSender where the sender is zero, in vector lanes.
// It fills each Payment or sets its Error.
func CheckPayments(genesis *Genesis, checks []PaymentCheck) {
	b := senderBatches.Get().(*senderBatch)
	for start := 0; start < len(checks); start += ecrecover.BatchCount {
		for index := start; index < min(start+ecrecover.BatchCount, len(checks)); index++ {
			checks[index].Error = b.addPayment(genesis, &checks[index])
		}
		b.computeHashes()
		b.recoverSenders()
		b.reset()
	}
	senderBatches.Put(b)
}

func (b *senderBatch) addPayment(genesis *Genesis, check *PaymentCheck) error {
	payment := check.Payment
	raw, sender := payment.Raw, payment.Sender
	if payment.IsEnvelope() {
		return checkEnvelope(genesis, check)
	}
	var fields transactionFields
	if err := fields.decodeAndCheck(genesis, raw); err != nil {
		return err
	}
	payment.setFieldsExceptHash(raw, &fields)
	payment.Sender = sender
	b.parsed = append(b.parsed, payment)
	if sender != (common.Address{}) {
		return nil
	}
	var request ecrecover.Request
	if err := fields.extractSignature(genesis.ChainID, &request); err != nil {
		return err
	}
	start := len(b.preimageBytes)
	b.preimageBytes = fields.appendSigningPreimage(b.preimageBytes, genesis.ChainID)
	b.preimages = append(b.preimages, b.preimageBytes[start:])
	b.requests = append(b.requests, request)
	b.unrecovered = append(b.unrecovered, check)
	return nil
}

func checkEnvelope(genesis *Genesis, check *PaymentCheck) error {
	sender := check.Payment.Sender
	parsed, err := parseEnvelope(genesis, check.Payment.Raw)
	if err != nil {
		return err
	}
	*check.Payment = *parsed
	if sender == (common.Address{}) {
		return check.Payment.RecoverSender(genesis.ChainID)
	}
	check.Payment.SetSigners(sender, check.FeePayer)
	return nil
}

// computeHashes sets the payments' hashes and the requests' digests.
func (b *senderBatch) computeHashes() {
	messages := append(b.messages[:0], b.preimages...)
	for _, payment := range b.parsed {
		messages = append(messages, payment.Raw)
	}
	ComputeKeccaks(messages, b.hashes[:])
	clear(messages)
	for index := range b.requests {
		b.requests[index].Digest = b.hashes[index]
	}
	for index, payment := range b.parsed {
		payment.Hash = b.hashes[len(b.requests)+index]
	}
}

func (b *senderBatch) recoverSenders() {
	ecrecover.RecoverAddresses(b.requests)
	for index, check := range b.unrecovered {
		check.Payment.Sender, check.Error = getSigner(&b.requests[index])
	}
}

// reset empties b, and drops its references to the caller's memory.
func (b *senderBatch) reset() {
	clear(b.parsed)
	clear(b.unrecovered)
	b.parsed = b.parsed[:0]
	b.unrecovered = b.unrecovered[:0]
	b.requests = b.requests[:0]
	b.preimages = b.preimages[:0]
	b.preimageBytes = b.preimageBytes[:0]
}
