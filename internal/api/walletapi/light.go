package walletapi

// LightMethods lists the reads that a gateway without a ledger answers itself, from the seals and the configuration.
// They include those that stock clients pair with a send, so a send succeeds while no replica is in reach.
var LightMethods = []string{
	"eth_chainId", "eth_accounts", "net_version", "net_listening", "web3_clientVersion", "zanzibar_getGenesis",
	"eth_blockNumber", "eth_gasPrice", "eth_maxPriorityFeePerGas", "eth_coinbase", "eth_syncing", "zanzibar_getStatus",
}
