package statement

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

func TestPaymentWithSeveralTransfersHasOneRowForEach(t *testing.T) {
	sender, feePayer, seller, asset := common.Address{1}, common.Address{2}, common.Address{3}, common.Address{4}
	var payment client.Payment
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"from":"%[1]s","feePayer":"%[2]s","fee":"0x9","transfers":[
		{"index":"0x0","from":"%[1]s","to":"%[3]s","value":"0x50","memo":"0x41"},
		{"index":"0x1","from":"%[3]s","to":"%[1]s","value":"0x5","memo":"0x","asset":"%[4]s"},
		{"index":"0x2","from":"%[3]s","to":"%[1]s","value":"0x2","memo":"0x"}]}`, sender, feePayer, seller, asset), &payment))

	listRows := func(address common.Address) (rows []string) {
		for _, row := range listPaymentMovements(address, client.NativeAsset, &payment) {
			rows = append(rows, fmt.Sprintf("%s +%s -%s fee %s %s", row.kind, &row.credit, &row.debit, &row.fee, row.memo))
		}
		return rows
	}
	require.Equal(t, []string{"sent +0 -80 fee 0 A", "received +2 -0 fee 0 "}, listRows(sender))
	require.Equal(t, []string{"received +80 -0 fee 0 A", "sent +0 -2 fee 0 "}, listRows(seller))
	require.Equal(t, []string{"fee +0 -0 fee 9 "}, listRows(feePayer))
	payment.FeePayer = sender
	require.Equal(t, []string{"sent +0 -80 fee 9 A", "received +2 -0 fee 0 "}, listRows(sender))
}
