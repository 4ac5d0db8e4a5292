package simulator

import (
	"fmt"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func formatEntry(entry *chain.Entry) string {
	var text strings.Builder
	if entry.Solo {
		text.WriteString("solo ")
	}
	fmt.Fprintf(&text, "%s %s", [...]string{"", "open", "batch", "notice", "seal"}[entry.Kind], entry.Position())
	if entry.Kind == chain.KindOpen {
		fmt.Fprintf(&text, " on %x", entry.Parent[:4])
	}
	for _, payment := range chain.IteratePayments([]*chain.Entry{entry}) {
		fmt.Fprintf(&text, " %x", payment.Hash[:4])
	}
	for _, notice := range entry.Notices() {
		fmt.Fprintf(&text, " %x:%q%v", notice.Hash[:4], notice.Rejection, notice.Voided)
	}
	return text.String()
}

func formatMessage(message wire.Message) string {
	switch message := message.(type) {
	case *wire.Append:
		return "Append " + formatEntry(message.Entry)
	case *wire.FetchResult:
		return fmt.Sprintf("FetchResult %d with %d entries", message.ID, len(message.Entries))
	case *wire.Excerpts:
		return "Excerpts of " + formatMessage(message.Expand())
	case *wire.Submit:
		text := "Submit from " + message.Origin.String()
		for _, submission := range message.Payments {
			hash := chain.ComputeKeccak(submission.Raw)
			text += fmt.Sprintf(" %x (RejectIf %d)", hash[:4], submission.RejectIf)
		}
		return text
	case *wire.Heartbeat:
		return fmt.Sprintf("Heartbeat of producer-%d: live %t, solo %t, preconfirming %t, tip %s, committed %s, sealed %d, final %d",
			message.Producer, message.Live, message.Solo, message.Preconfirming, message.Tip, message.Committed, message.Sealed.Block, message.Final.Block)
	case *wire.ProducerReport:
		text := fmt.Sprintf("ProducerReport: leader %d, confirmed %t", message.Leader, message.Confirmed)
		if message.Heartbeat != nil {
			text += ", " + formatMessage(message.Heartbeat)
		}
		return text
	case *wire.LogView:
		return fmt.Sprintf("LogView of broker-%d: tip %s", message.Broker, message.Tip)
	case *wire.AppendAck:
		return fmt.Sprintf("AppendAck of broker-%d: %s", message.Ack.Broker, message.Ack.Prefix.Position)
	case *wire.Probe:
		return fmt.Sprintf("Probe: subscribe %t, barrier %t, relay %t", message.Subscribe, message.Barrier, message.Relay)
	default:
		return fmt.Sprintf("%T %+v", message, message)
	}
}
