package walletapi

import (
	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// method is a handler, and who may call it on a private node.
type method struct {
	rule    access.Rule
	handler jsonrpc.Handler
}

func (a *api) registerMethods(server *jsonrpc.Server, version string) {
	server.HandleCondition(chainview.BlockConditionKey, a.checkBlockCondition)
	server.HandleServiceLevel(a.getServiceLevel)
	server.HandlePayments(access.RulePublic, a.submitPayments, methodSend, methodSendSync)
	for name, result := range a.buildConstantResults(version) {
		rule := access.RulePublic
		if name == "eth_chainId" {
			// ethers checks the chain ID beside each of its polls.
			rule = access.RulePublicPoll
		}
		server.HandleInline(name, rule, func(*jsonrpc.Call) ([]byte, error) { return result, nil })
	}
	for name, method := range map[string]method{
		"eth_estimateGas":          {access.RuleAddress, a.withStaleMark(a.estimateGas)},
		"eth_gasPrice":             {access.RulePublic, a.withStaleMark(a.requireLoadedState(a.getGasPrice))},
		"eth_maxPriorityFeePerGas": {access.RulePublic, a.withStaleMark(a.requireLoadedState(a.getPriorityFee))},
		"eth_coinbase":             {access.RulePublic, a.withStaleMark(a.requireLoadedState(a.getCoinbase))},
		"eth_getStorageAt":         {access.RulePublic, getStorageAt},
		"eth_syncing":              {access.RulePublic, a.withStaleMark(a.getSyncProgress)},
		"eth_subscribe":            {access.RuleOperator, a.subscribe},
		"eth_unsubscribe":          {access.RulePublic, jsonrpc.Unsubscribe},
		"zanzibar_getStatus":       {access.RulePublic, a.withStaleMark(a.getNodeStatus)},
	} {
		server.HandleInline(name, method.rule, method.handler)
	}
	server.SetParamRule("eth_subscribe", 0, "newHeads", access.RulePublic)
	server.SetParamRule("eth_subscribe", 0, "logs", access.RuleAddress)
	for name, method := range map[string]method{
		// An asset's metadata is public, so the handler decides.
		"eth_call":                      {access.RulePublic, a.callContract},
		"eth_getCode":                   {access.RulePublic, a.getCode},
		"eth_getBalance":                {access.RuleAddress, a.getBalance},
		"eth_getTransactionCount":       {access.RuleAddress, a.getNonce},
		"eth_getTransactionReceipt":     {access.RuleAddressPoll, a.getReceipt},
		"zanzibar_getTransactionStatus": {access.RulePublic, a.getTransactionStatus},
	} {
		server.HandleStaged(name, method.rule, withReadErrors(a.withStaleMark(method.handler)))
	}
	server.SetPriority("zanzibar_getTransactionStatus", jsonrpc.PrioritySheddable)
	server.SetPriority("eth_getBalance", jsonrpc.PrioritySheddable)
	server.SetPriority("eth_getTransactionReceipt", jsonrpc.PriorityDelayed)
	// ethers reads this nonce after a null receipt. Before it signs, it reads the pending one.
	server.SetParamRule("eth_getTransactionCount", 1, "latest", access.RuleAddressPoll)
	server.HandleBesidePayments("eth_blockNumber", access.RulePublicPoll,
		withReadErrors(a.withStaleMark(a.getBlockNumber)))
	for name, method := range map[string]method{
		"eth_fillTransaction":                     {access.RuleAddress, a.fillTransaction},
		"eth_getLogs":                             {access.RuleAddress, a.getLogs},
		"eth_feeHistory":                          {access.RulePublic, a.getFeeHistory},
		"eth_getBlockByNumber":                    {access.RulePublicPoll, a.getBlock},
		"eth_getBlockByHash":                      {access.RulePublic, a.getBlock},
		"eth_getHeaderByNumber":                   {access.RulePublic, a.getHeader},
		"eth_getHeaderByHash":                     {access.RulePublic, a.getHeader},
		"eth_getBlockReceipts":                    {access.RuleOperator, a.getBlockReceipts},
		"eth_getBlockTransactionCountByNumber":    {access.RuleOperator, a.getBlockTransactionCount},
		"eth_getBlockTransactionCountByHash":      {access.RuleOperator, a.getBlockTransactionCount},
		"eth_getUncleCountByBlockNumber":          {access.RulePublic, a.getUncleCount},
		"eth_getUncleCountByBlockHash":            {access.RulePublic, a.getUncleCount},
		"eth_getTransactionByBlockNumberAndIndex": {access.RuleAddress, a.getTransactionByIndex},
		"eth_getTransactionByBlockHashAndIndex":   {access.RuleAddress, a.getTransactionByIndex},
		"eth_getTransactionByHash":                {access.RuleAddressPoll, a.getTransactionByHash},
		"eth_getRawTransactionByHash":             {access.RuleAddress, a.getRawTransaction},
		"zanzibar_getPreconfirmation":             {access.RuleAddress, a.getPreconfirmation},
		"zanzibar_getPaymentProof":                {access.RuleAddress, a.getPaymentProof},
		"zanzibar_getConfigChanges":               {access.RulePublic, a.getConfigChanges},
		"zanzibar_submitConfigChange":             {access.RuleOperator, a.submitConfigChange},
		"zanzibar_getVoids":                       {access.RulePublic, a.getVoids},
		"zanzibar_listPayments":                   {access.RuleAddress, a.listPayments},
		"zanzibar_getRawBlock":                    {access.RuleOperator, a.getRawBlock},
		"zanzibar_getFinalityCertificate":         {access.RulePublic, a.getFinalityCertificate},
	} {
		server.Handle(name, method.rule, withReadErrors(a.withStaleMark(method.handler)))
	}
	// The first call of ethers and of viem for a new payment reads the latest block. Their polls name a number.
	server.SetParamRule("eth_getBlockByNumber", 0, "latest", access.RulePublic)
}
