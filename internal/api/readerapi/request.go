package readerapi

import (
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common/math"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// costlyOptionsBytes is the length of the options of about 350 addresses, and largeOptionsBytes that of about 5,800.
	costlyOptionsBytes = 16 << 10
	largeOptionsBytes  = 256 << 10
)

// format is a kind of subscription in one encoding.
type format string

const (
	formatSequenceJSON     format = "sequence"
	formatSequenceProtobuf format = "sequence_protobuf"
	formatPayments         format = "payments"
)

// stream names a feed.
type stream struct {
	format        format
	isProvisional bool
}

// request holds the validated parameters of zanzibar_subscribe.
type request struct {
	stream       stream
	cursor       *string
	fromBlock    *uint64
	addresses    addressSet
	openPayments []openPayment
	// heartbeatGap is the longest time between two heartbeats.
	heartbeatGap time.Duration
}

func (r *request) isFromTail() bool { return r.cursor == nil && r.fromBlock == nil }

func newParamsError(format string, arguments ...any) error {
	return jsonrpc.Errorf(jsonrpc.CodeInvalidParams, format, arguments...)
}

func (s *Service) parseRequest(call *jsonrpc.Call) (*request, error) {
	var name, options gjson.Result
	if err := call.ParseParams(1, &name, &options); err != nil {
		return nil, err
	}
	if len(options.Raw) > largeOptionsBytes {
		call.LockFairly(&s.largeOptionsQueue)
		defer s.largeOptionsQueue.Unlock()
	} else if len(options.Raw) > costlyOptionsBytes {
		defer call.ReleaseComputeSlot()
		if err := call.AcquireComputeSlot(); err != nil {
			return nil, err
		}
	}
	if err := call.Context().Err(); err != nil {
		return nil, err
	}
	parsed, err := parseOptions(name.Str, options.Raw, s.limits)
	if err != nil {
		return nil, err
	}
	parsed.stream.isProvisional = call.IsProvisional()
	return parsed, nil
}

// parseOptions refuses unknown fields: a misspelled start option would silently skip payments.
func parseOptions(name, optionsJSON string, limits Limits) (*request, error) {
	const maxOptionBytesPerAddress, maxFixedOptionBytes = 64, 4 << 10
	if len(optionsJSON) > maxFixedOptionBytes+limits.MaxSubscriptionAddresses*maxOptionBytesPerAddress {
		return nil, newParamsError("the options have %d bytes: max_subscription_addresses is %d", len(optionsJSON), limits.MaxSubscriptionAddresses)
	}
	var options struct {
		FromBlock *math.HexOrDecimal64   `json:"fromBlock"`
		Cursor    *string                `json:"cursor"`
		Encoding  string                 `json:"encoding"`
		Addresses []chain.CheckedAddress `json:"addresses"`

		HeartbeatMilliseconds *math.HexOrDecimal64 `json:"heartbeatMilliseconds"`
		OpenPayments          []openPaymentJSON    `json:"openPayments"`
	}
	if optionsJSON != "" {
		err := jsonrpc.ValidateOptions("options", gjson.Parse(optionsJSON),
			"fromBlock", "cursor", "encoding", "addresses", "heartbeatMilliseconds", "openPayments")
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal([]byte(optionsJSON), &options); err != nil {
			return nil, newParamsError("invalid subscription options: %.200v", err)
		}
	}
	parsed := &request{cursor: options.Cursor, fromBlock: (*uint64)(options.FromBlock), heartbeatGap: minHeartbeatGap}
	if gap := (*uint64)(options.HeartbeatMilliseconds); gap != nil {
		minGap, maxGap := uint64(minHeartbeatGap.Milliseconds()), uint64(maxHeartbeatGap.Milliseconds())
		if *gap < minGap || *gap > maxGap {
			return nil, newParamsError("heartbeatMilliseconds is %d, expected %d to %d", *gap, minGap, maxGap)
		}
		parsed.heartbeatGap = time.Duration(*gap) * time.Millisecond
	}
	if parsed.cursor != nil && parsed.fromBlock != nil {
		return nil, newParamsError("give either cursor or fromBlock, not both")
	}
	if len(options.OpenPayments) > 0 && (name != "payments" || parsed.cursor == nil) {
		return nil, newParamsError(`openPayments is an option of "payments" with a cursor`)
	}
	var err error
	parsed.openPayments, err = parseOpenPayments(options.OpenPayments)
	if err != nil {
		return nil, err
	}
	isJSON := options.Encoding == "" || options.Encoding == "json"
	switch {
	case name != "sequence" && name != "payments":
		return nil, newParamsError(`unknown subscription %.40q, expected "sequence" or "payments"`, name)
	case name == "sequence" && options.Addresses != nil:
		return nil, newParamsError(`addresses is an option of "payments", not of "sequence"`)
	case name == "sequence" && isJSON:
		parsed.stream.format = formatSequenceJSON
	case name == "sequence" && options.Encoding == "protobuf":
		parsed.stream.format = formatSequenceProtobuf
	case !isJSON:
		return nil, newParamsError(`encoding is %.40q, expected "json", or "protobuf" for "sequence"`, options.Encoding)
	case len(options.Addresses) == 0 || len(options.Addresses) > limits.MaxSubscriptionAddresses:
		return nil, newParamsError("addresses has %d elements, expected 1 to %d", len(options.Addresses), limits.MaxSubscriptionAddresses)
	default:
		parsed.stream.format, parsed.addresses = formatPayments, make(addressSet, len(options.Addresses))
		for _, address := range options.Addresses {
			parsed.addresses[address.Address] = struct{}{}
		}
	}
	return parsed, nil
}
