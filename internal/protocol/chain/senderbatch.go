package chain

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/passkey"
)

// PaymentCheck is one element of a call of CheckPayments.
type PaymentCheck struct {
	// The caller sets Payment.Raw, and Payment.Sender if a trusted node has recovered it.
	Payment *Payment
	// FeePayer comes with a Sender from a trusted node.
	FeePayer common.Address
	Error    error
}

// hashList collects up to ecrecover.BatchCount messages, each for one check.
type hashList struct {
	checks   []*PaymentCheck
	messages [][]byte
	hashes   [ecrecover.BatchCount]common.Hash
}

func (l *hashList) addMessage(check *PaymentCheck, message []byte) {
	l.checks = append(l.checks, check)
	l.messages = append(l.messages, message)
}

// hashMessages passes each check and the hash of its message to handleHash, in order, and empties l.
func (l *hashList) hashMessages(handleHash func(index int, check *PaymentCheck, hash common.Hash)) {
	ComputeKeccaks(l.messages, l.hashes[:])
	for index, check := range l.checks {
		handleHash(index, check, l.hashes[index])
	}
	clear(l.checks)
	clear(l.messages)
	l.checks = l.checks[:0]
	l.messages = l.messages[:0]
}

// signatureList collects up to ecrecover.BatchCount signatures with the messages that they sign.
type signatureList struct {
	hashList
	requests []ecrecover.Request
	// buffer holds the messages.
	buffer []byte
}

// addSignature takes extendedBuffer, which is l.buffer with the signed message appended.
func (l *signatureList) addSignature(check *PaymentCheck, request ecrecover.Request, extendedBuffer []byte) {
	l.addMessage(check, extendedBuffer[len(l.buffer):])
	l.buffer = extendedBuffer
	l.requests = append(l.requests, request)
}

// recoverSigners passes each check and its finished request to handleSigner, and empties l.
func (l *signatureList) recoverSigners(handleSigner func(*PaymentCheck, *ecrecover.Request)) {
	var checks [ecrecover.BatchCount]*PaymentCheck
	l.hashMessages(func(index int, check *PaymentCheck, digest common.Hash) {
		checks[index] = check
		l.requests[index].Digest = digest
	})
	ecrecover.RecoverAddresses(l.requests)
	for index := range l.requests {
		handleSigner(checks[index], &l.requests[index])
	}
	l.requests = l.requests[:0]
	l.buffer = l.buffer[:0]
}

// senderBatch checks up to ecrecover.BatchCount payments. A fee payer signs the sender's address, so the fee payers
// are recovered after the senders.
type senderBatch struct {
	transactions       hashList
	senders, feePayers signatureList
}

var senderBatches = sync.Pool{New: func() any { return new(senderBatch) }}

// CheckPayments does the work of ParsePayment, and of RecoverSender where the sender is zero, in vector lanes.
// It fills each Payment or sets its Error.
func CheckPayments(genesis *Genesis, checks []PaymentCheck) {
	b := senderBatches.Get().(*senderBatch)
	for start := 0; start < len(checks); start += ecrecover.BatchCount {
		for index := start; index < min(start+ecrecover.BatchCount, len(checks)); index++ {
			check := &checks[index]
			if check.Payment.IsEnvelope() {
				check.Error = b.addEnvelope(genesis, check)
			} else {
				check.Error = b.addTransaction(genesis, check)
			}
		}
		b.transactions.hashMessages(func(_ int, check *PaymentCheck, hash common.Hash) { check.Payment.Hash = hash })
		b.senders.recoverSigners(b.handleSender)
		b.feePayers.recoverSigners(handleFeePayer)
	}
	senderBatches.Put(b)
}

func (b *senderBatch) addTransaction(genesis *Genesis, check *PaymentCheck) error {
	payment := check.Payment
	raw, sender := payment.Raw, payment.Sender
	var fields transactionFields
	if err := fields.decodeAndCheck(genesis, raw); err != nil {
		return err
	}
	payment.setFieldsExceptHash(raw, &fields)
	b.transactions.addMessage(check, raw)
	if sender != (common.Address{}) {
		payment.Sender = sender
		return nil
	}
	var request ecrecover.Request
	if err := fields.extractSignature(genesis.ChainID, &request); err != nil {
		return err
	}
	b.senders.addSignature(check, request, fields.appendSigningPreimage(b.senders.buffer, genesis.ChainID))
	return nil
}

func (b *senderBatch) addEnvelope(genesis *Genesis, check *PaymentCheck) error {
	trustedSender := check.Payment.Sender
	parsed, err := parseEnvelope(genesis, check.Payment.Raw)
	if err != nil {
		return err
	}
	*check.Payment = *parsed
	content := parsed.Envelope.Envelope
	switch {
	case trustedSender != common.Address{}:
		check.Payment.SetSigners(trustedSender, check.FeePayer)
	case content.HasPasskey():
		signer := ecrecover.Request{Digest: content.ComputeSenderDigest()}
		signer.Address, signer.Error = passkey.Verify(content.SenderSignature, signer.Digest)
		b.handleSender(check, &signer)
		return check.Error
	default:
		request := newRecoveryRequest(content.SenderSignature, envelope.SenderVOffset)
		b.senders.addSignature(check, request, content.AppendSenderMessage(b.senders.buffer))
	}
	return nil
}

func (b *senderBatch) handleSender(check *PaymentCheck, signer *ecrecover.Request) {
	payment := check.Payment
	payment.Sender, check.Error = getSigner(signer)
	if check.Error != nil || payment.Envelope == nil {
		return
	}
	content := payment.Envelope.Envelope
	payment.setEnvelopeSigners(content, signer.Digest, payment.Sender, common.Address{})
	if content.IsSponsored {
		request := newRecoveryRequest(content.FeePayerSignature, 0)
		b.feePayers.addSignature(check, request, content.AppendFeePayerMessage(b.feePayers.buffer, payment.Sender))
	}
}

func handleFeePayer(check *PaymentCheck, signer *ecrecover.Request) {
	check.Payment.Envelope.FeePayer = signer.Address
	if signer.Error != nil {
		check.Error = errInvalidFeePayer
	}
}
