package drive

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/golang-jwt/jwt/v5"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	tokenLifetime = 24 * time.Hour
	// The address token covers every coveredWalletStride-th wallet of the intents.
	coveredWalletStride   = 3
	accessProbesPerSecond = 10
	maxAccessProbeDelay   = 3 * time.Second
	// invalidTokenShare is low, because invalid tokens delay new tokens from the same IP address.
	invalidTokenShare = 0.05
)

func readTokenKey(path string) (crypto.PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return jwt.ParseEdPrivateKeyFromPEM(data)
}

// signToken returns an operator token if addresses is nil.
func signToken(key crypto.PrivateKey, audience common.Hash, expiresAt time.Time, addresses []common.Address) string {
	claims := jwt.MapClaims{"aud": audience.Hex(), "exp": expiresAt.Unix()}
	if addresses == nil {
		claims["operator"] = true
	} else {
		claims["addresses"] = addresses
	}
	return requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key))
}

// PlanAccess makes plan that of a private chain, whose tokens the Ed25519 key at keyPath signs.
func PlanAccess(ctx context.Context, plan *record.Plan, keyPath string) error {
	key, err := readTokenKey(keyPath)
	if err != nil {
		return err
	}
	url := plan.Cluster.GetSocketURL(plan.Cluster.ListIndexes(record.Producer)[0], "")
	answer, _ := callOnce(ctx, url, "eth_getHeaderByNumber", `"0x0"`)
	if answer.err != nil {
		return fmt.Errorf("read the header of block 0: %w", answer.err)
	}
	plan.Access = &record.Access{KeyPath: keyPath, GenesisHash: record.ParseHash(answer.result, "hash")}
	for index := 0; index < IntentWalletCount+passkeyCount; index += coveredWalletStride {
		plan.Access.Addresses = append(plan.Access.Addresses, getWalletAddress(getIntentWallet(*plan, index)))
	}
	plan.Cluster.Token = signToken(key, plan.Access.GenesisHash, time.Now().Add(tokenLifetime), nil)
	return nil
}

// callOnce makes one call on a new WebSocket. httpStatus is that of the handshake, or 0 without one.
func callOnce(ctx context.Context, url, method, parameters string) (answer reply, httpStatus int) {
	answer.sentAt = record.Now()
	defer func() { answer.answeredAt = record.Now() }()
	socket, response, err := (&websocket.Dialer{HandshakeTimeout: dialTimeout}).DialContext(ctx, url, nil)
	if response != nil {
		httpStatus = response.StatusCode
		response.Body.Close()
	}
	if answer.err = err; err != nil {
		return answer, httpStatus
	}
	defer socket.Close()
	err = errors.Join(socket.SetReadDeadline(time.Now().Add(callTimeout)),
		socket.WriteMessage(websocket.TextMessage, encodeRequest(1, method, parameters)))
	_, data, readError := socket.ReadMessage()
	message := gjson.ParseBytes(data)
	answer.result, answer.err = message.Get("result"), errors.Join(err, readError)
	if failure := message.Get("error"); failure.Exists() {
		answer.code, answer.err = failure.Get("code").Int(), errors.New(failure.Get("message").Str)
	}
	return answer, httpStatus
}

// accessProber reads from a private chain with each credential but the operator's.
type accessProber struct {
	shard  *shard
	key    crypto.PrivateKey
	tokens map[record.Credential]string
}

func newAccessProber(s *shard) (*accessProber, error) {
	access := s.plan.Access
	key, err := readTokenKey(access.KeyPath)
	if err != nil {
		return nil, err
	}
	expiresAt := time.Now().Add(tokenLifetime)
	unknownKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return &accessProber{shard: s, key: key, tokens: map[record.Credential]string{
		record.AddressToken:      signToken(key, access.GenesisHash, expiresAt, access.Addresses),
		record.ExpiredToken:      signToken(key, access.GenesisHash, time.Now().Add(-time.Second), nil),
		record.UnknownKeyToken:   signToken(unknownKey, access.GenesisHash, expiresAt, nil),
		record.AnotherChainToken: signToken(key, common.Hash{1}, expiresAt, nil),
	}}, nil
}

// probeExpiringTokens subscribes with one short token after another, and reads until the gateway closes.
func (a *accessProber) probeExpiringTokens(ctx context.Context) {
	const lifetime = 3 * time.Second
	cluster, access := a.shard.plan.Cluster, a.shard.plan.Access
	gateways := cluster.ListIndexes(record.Gateway)
	for sleepFor(ctx, time.Second) {
		expiresAt, node := time.Now().Add(lifetime).Truncate(time.Second), gateways[rand.IntN(len(gateways))]
		cluster.Token = signToken(a.key, access.GenesisHash, expiresAt, access.Addresses)
		socket, err := dialSocket(ctx, cluster.GetSocketURL(node, ""))
		if err != nil {
			continue
		}
		probe := record.AccessProbe{Credential: record.ExpiringToken, Probe: record.Probe{
			Node: node, Method: "zanzibar_subscribe", SentAt: expiresAt.UnixNano(),
		}}
		parameters := fmt.Sprintf(`"payments",{"addresses":["%s"]}`, access.Addresses[1])
		err = errors.Join(socket.SetReadDeadline(expiresAt.Add(lifetime)),
			socket.WriteMessage(websocket.TextMessage, encodeRequest(1, probe.Method, parameters)))
		for err == nil {
			var data []byte
			if _, data, err = socket.ReadMessage(); gjson.GetBytes(data, "params").Exists() {
				probe.AnsweredAt = record.Now()
			}
		}
		socket.Close()
		if closure, isClosed := errors.AsType[*websocket.CloseError](err); isClosed {
			probe.ErrorCode = int64(closure.Code)
		}
		if probe.Error = err.Error(); probe.AnsweredAt != 0 {
			a.shard.writer.AppendJSON(record.AccessFile, probe)
		}
	}
}

// sampleIntent asks about a sample of the sequenced intents, about their senders and about a recent block.
func (a *accessProber) sampleIntent(intent *record.Intent) {
	// Only the ledger knows the payees of the holds that moveFrozenFunds releases.
	if rand.Float64() >= accessProbesPerSecond/a.shard.plan.IntentRate || intent.HasFunction(record.MoveFrozenFunds) {
		return
	}
	time.AfterFunc(rand.N(maxAccessProbeDelay), func() {
		methods := []string{
			record.MethodReceipt, record.MethodStatus, record.MethodPaymentProof, record.MethodPreconfirmation,
			"eth_getTransactionByHash", "eth_getRawTransactionByHash",
		}
		for range 2 {
			probe := record.AccessProbe{Probe: record.Probe{ID: intent.ID, Hash: intent.Hash}}
			a.sendProbe(probe, methods[rand.IntN(len(methods))], `"`+intent.Hash.Hex()+`"`)
		}
		method, parameters := drawAccountRead(intent.Sender)
		a.sendProbe(record.AccessProbe{Address: intent.Sender}, method, parameters)
		block := max(1, a.shard.firstReader.height.Load())
		method, parameters = drawBlockRead(block)
		a.sendProbe(record.AccessProbe{Block: block}, method, parameters)
	})
}

func drawAccountRead(account common.Address) (method, parameters string) {
	switch rand.IntN(6) {
	case 0:
		return "zanzibar_listPayments", fmt.Sprintf(`"%s",{"order":"desc","limit":3}`, account)
	case 1:
		return "zanzibar_subscribe", fmt.Sprintf(`"payments",{"addresses":["%s"]}`, account)
	case 2:
		return "eth_estimateGas", fmt.Sprintf(`{"from":"%s","to":"%s","value":"0x1"}`, account, account)
	}
	for reads := listStateReads(account); ; {
		if read := reads[rand.IntN(len(reads))]; read.From == account {
			return encodeStateRead(read, []string{"latest", "pending"}[rand.IntN(2)])
		}
	}
}

func drawBlockRead(number uint32) (method, parameters string) {
	block := fmt.Sprintf(`"%#x"`, number)
	reads := [][2]string{
		{"eth_getBlockByNumber", block + ",true"}, {"eth_getBlockByNumber", `"pending",false`},
		{"eth_getBlockReceipts", block}, {"zanzibar_getRawBlock", block}, {"zanzibar_subscribe", `"sequence",{}`},
		{"eth_getLogs", fmt.Sprintf(`{"fromBlock":%s,"toBlock":%[1]s}`, block)},
		{"eth_getTransactionByBlockNumberAndIndex", block + `,"0x0"`},
	}
	read := reads[rand.IntN(len(reads))]
	return read[0], read[1]
}

func (a *accessProber) sendProbe(probe record.AccessProbe, method, parameters string) {
	credentials := []record.Credential{record.NoToken, record.AddressToken, record.AddressToken}
	if rand.Float64() < invalidTokenShare {
		credentials = []record.Credential{record.ExpiredToken, record.UnknownKeyToken, record.AnotherChainToken}
	}
	probe.Credential = credentials[rand.IntN(len(credentials))]
	cluster, node := a.shard.plan.Cluster, a.shard.pickReadConnection().node
	if gateways := cluster.ListIndexes(record.Gateway); method == "zanzibar_subscribe" {
		node = gateways[rand.IntN(len(gateways))]
	}
	cluster.Token = a.tokens[probe.Credential]
	url := cluster.GetSocketURL(node, []string{"", "/wallet", "/provisional"}[rand.IntN(3)])
	answer, httpStatus := callOnce(context.Background(), url, method, parameters)
	if httpStatus == http.StatusSwitchingProtocols && answer.err != nil && answer.code == 0 || httpStatus == 0 {
		return
	}
	probe.Probe = newProbe(record.Call{ID: probe.ID, Hash: probe.Hash}, node, method, answer)
	probe.HTTPStatus = httpStatus
	a.shard.writer.AppendJSON(record.AccessFile, probe)
}
