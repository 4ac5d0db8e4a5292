package walletapi

import (
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// statementBytes is the typical size of an encoded proof.Statement or proof.Path, without the siblings.
const statementBytes = 320

// encodePreconfirmation is marshalInComputeSlot. A wallet may ask for the proof of every payment, so the common form
// is appended by hand, which takes microseconds and needs no slot.
func encodePreconfirmation(call *jsonrpc.Call, preconfirmation *proof.Preconfirmation) ([]byte, error) {
	if preconfirmation.Transfers != nil || len(preconfirmation.ConfigChanges) > 0 {
		return marshalInComputeSlot(call, preconfirmation)
	}
	buffer := call.GetResultBuffer(estimatePreconfirmationBytes(preconfirmation))
	return appendPlainPreconfirmation(buffer, preconfirmation), nil
}

func estimatePreconfirmationBytes(p *proof.Preconfirmation) int {
	byteCount := (2 + len(p.BrokerAcks)) * statementBytes
	for _, path := range p.Paths {
		byteCount += len(path.Siblings) * quotedHashBytes
	}
	return byteCount
}

// appendPlainPreconfirmation is json.Marshal for a proof without Transfers and ConfigChanges.
func appendPlainPreconfirmation(buffer []byte, p *proof.Preconfirmation) []byte {
	buffer = appendQuantity(buffer, `{"version":`, uint64(p.Version))
	buffer = appendData(buffer, `,"transactionHash":`, p.TransactionHash[:])
	buffer = appendQuantity(buffer, `,"blockNumber":`, uint64(p.BlockNumber))
	buffer = appendQuantity(buffer, `,"transactionIndex":`, uint64(p.TransactionIndex))
	if p.Members != 0 {
		buffer = appendQuantity(buffer, `,"members":`, uint64(p.Members))
	}
	if p.Producer.IsSet {
		buffer = appendQuantity(buffer, `,"producer":`, uint64(p.Producer.Index))
	}
	buffer = appendStatement(append(buffer, `,"promise":{`...), &p.Promise)
	buffer = append(buffer, `,"brokerAcks":[`...)
	for index := range p.BrokerAcks {
		buffer = appendQuantity(appendSeparator(buffer), `{"broker":`, uint64(p.BrokerAcks[index].Broker))
		buffer = appendStatement(append(buffer, ','), &p.BrokerAcks[index].Statement)
	}
	buffer = append(buffer, `],"paths":[`...)
	for _, path := range p.Paths {
		buffer = appendQuantity(appendSeparator(buffer), `{"transactionCount":`, uint64(path.TransactionCount))
		buffer = append(buffer, `,"siblings":[`...)
		for index := range path.Siblings {
			buffer = appendData(appendSeparator(buffer), "", path.Siblings[index][:])
		}
		buffer = append(buffer, "]}"...)
	}
	return append(buffer, "]}"...)
}

// appendStatement appends the members of statement and a closing brace.
func appendStatement(buffer []byte, statement *proof.Statement) []byte {
	buffer = appendData(buffer, `"entryHash":`, statement.EntryHash[:])
	buffer = appendQuantity(buffer, `,"epoch":`, uint64(statement.Epoch))
	buffer = appendQuantity(buffer, `,"sequence":`, uint64(statement.Sequence))
	buffer = appendQuantity(buffer, `,"transactionCount":`, uint64(statement.TransactionCount))
	return append(appendData(buffer, `,"signature":`, statement.Signature), '}')
}
