package jsonrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// A light gateway has no ledger, and passes most calls to a replica: a gateway that has one.
//
//  1. It applies its own limits to a call, and the rule of the method.
//  2. It sends the call, with the client's address and token, to the replica with the best ServiceLevel. That replica
//     applies all rules again, and waits for its own barrier, so the answer is the one that the client would get there.
//  3. If the link ends, or the replica is stale and another is not, the next replica gets the call.

// Replica is a gateway with a ledger, as a light gateway sees it.
type Replica struct {
	Name string
	// Dial returns an authenticated connection to ServeLightGateways. protocol is one of ReplicaProtocols.
	Dial func(ctx context.Context, protocol string) (net.Conn, error)
}

// linkClass separates the methods that may have large results from those that must not wait behind one.
type linkClass uint8

const (
	linkForBriefCalls linkClass = iota
	linkForLongCalls
	linkClassCount
)

// forwarder holds the links of a light gateway.
type forwarder struct {
	replicas []Replica
	// links has an element for each replica. A link is nil until it has delivered a response.
	links      [][linkClassCount]atomic.Pointer[replicaLink]
	withholder withholder
}

var errNoReplica = Errorf(CodeUnavailable, "unavailable: this gateway has no ledger, and reaches no gateway with one; "+
	"try another node")

// ForwardMethods makes replicas answer all methods but the payments and those of local, and connects to them.
// Call it once, after all methods are registered and before Serve.
func (s *Server) ForwardMethods(replicas []Replica, local ...string) {
	f := &forwarder{replicas: replicas, links: make([][linkClassCount]atomic.Pointer[replicaLink], len(replicas))}
	s.forwarder = f
	for name, method := range s.methods {
		isLocal := method.class == classPayment || slices.Contains(local, name) || strings.HasSuffix(name, "_unsubscribe")
		if isLocal {
			continue
		}
		class := linkForBriefCalls
		if method.firstStage == StageAlone {
			class = linkForLongCalls
		}
		method.handler = func(call *Call) ([]byte, error) { return f.forwardCall(call, class, new(bool)) }
		if strings.HasSuffix(name, "_subscribe") {
			method.handler = f.forwardSubscription
		}
		method.firstStage = StageAlone
		method.isUnlimited = false
		method.isForwarded = true
	}
	for index := range replicas {
		for class := range linkClassCount {
			go s.keepLink(&replicas[index], &f.links[index][class])
		}
	}
}

// WrapForwarded replaces the handler of a method that ForwardMethods has given to the replicas. It may block.
func (s *Server) WrapForwarded(name string, wrap func(forward Handler) Handler) {
	method := s.methods[name]
	method.handler = wrap(method.handler)
}

// GetReplicaLevel returns the best level among the replicas in reach. It is LevelFresh without ForwardMethods.
func (s *Server) GetReplicaLevel() ServiceLevel {
	if s.forwarder == nil {
		return LevelFresh
	}
	candidates := s.forwarder.listCandidates(0, linkForBriefCalls)
	if len(candidates) == 0 {
		return LevelCutOff
	}
	return candidates[0].level
}

// candidate is a replica in reach.
type candidate struct {
	replica *Replica
	link    *replicaLink
	level   ServiceLevel
}

// listCandidates returns the best first. Among equals, each connection keeps to one, and the connections are spread.
func (f *forwarder) listCandidates(connectionID uint64, class linkClass) []candidate {
	candidates := make([]candidate, 0, len(f.replicas))
	for offset := range uint64(len(f.replicas)) {
		index := (connectionID + offset) % uint64(len(f.replicas))
		if link := f.links[index][class].Load(); link != nil {
			candidates = append(candidates, candidate{&f.replicas[index], link, ServiceLevel(link.level.Load())})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.level, left.level) })
	return candidates
}

// ReplicaOutcome is the result of RepeatOnReplica.
type ReplicaOutcome struct {
	// Result and Error are the arguments of Finish, unless IsRefused is set.
	Result []byte
	Error  error
	// IsRefused is set if no replica has answered, or the answer was CodeUnavailable.
	IsRefused bool
	// MayBeTaken is set if a replica may have got the call, and has not answered.
	MayBeTaken bool
}

// RepeatOnReplica sends a call of the PaymentHandler to a replica, and calls finish on another goroutine.
func (c *Call) RepeatOnReplica(finish func(ReplicaOutcome)) {
	server := c.exchange.session.server
	server.workers.startTask(func() {
		var outcome ReplicaOutcome
		outcome.Result, outcome.Error = server.forwarder.forwardCall(c, linkForBriefCalls, &outcome.MayBeTaken)
		outcome.IsRefused = outcome.Error != nil && convertError(outcome.Error).Code == CodeUnavailable
		finish(outcome)
	})
}

func parseReplicaError(encoded []byte) error {
	var object struct {
		Error
		Data json.RawMessage `json:"data"`
	}
	err := json.Unmarshal(encoded, &object)
	if err != nil {
		return Errorf(CodeInternalError, "the replica's error is malformed: %v", err)
	}
	if object.Data != nil {
		object.Error.Data = object.Data
	}
	return &object.Error
}

// forwardCall sets isInterrupted if a request has got no answer.
func (f *forwarder) forwardCall(call *Call, class linkClass, isInterrupted *bool) ([]byte, error) {
	session, token := call.exchange.session, call.getForwardedToken()
	content := call.appendRequest([]byte(token))
	if len(content) > maxForwardedBytes {
		return nil, Errorf(CodeInvalidRequest, "request too large: a gateway without a ledger passes on at most %d bytes",
			maxForwardedBytes)
	}
	request := forwardedRequest{
		ConnectionID: session.connectionID, Client: session.client.As16(), Path: session.path,
		TokenBytes: uint32(len(token)), BodyBytes: uint32(len(content) - len(token)),
	}
	if call.IsOnWebSocket() {
		request.ConnectionID |= webSocketConnectionBit
	}
	var answer *forwardedAnswer
	for _, next := range f.listCandidates(session.connectionID, class) {
		// A payment that was answered may be taken, and a later refusal would hide that.
		if answer != nil && (!answer.NeedsFailover || next.level < LevelFresh || call.method.class == classPayment) {
			break
		}
		request.Delay = call.ProxyDelay() + time.Since(call.ArrivalTime())
		received, err := next.link.exchange(call, request, content)
		*isInterrupted = *isInterrupted || err != nil
		if call.Context().Err() != nil {
			return nil, call.Context().Err()
		}
		if err == nil {
			answer = &received
		}
	}
	return call.takeAnswer(answer)
}

// takeAnswer returns the results of a Handler. answer is nil if no replica has given one.
func (c *Call) takeAnswer(answer *forwardedAnswer) ([]byte, error) {
	switch {
	case answer == nil:
		return nil, errNoReplica
	case answer.refusal != nil:
		return nil, answer.refusal
	case answer.HasFailed:
		return nil, parseReplicaError(answer.body)
	case answer.IsStale:
		c.MarkStale()
	}
	c.isAuthorized = true
	return answer.body, nil
}

// getForwardedToken returns the session's token while it gives rights, so the replica grants no more than this node.
func (c *Call) getForwardedToken() string {
	if c.exchange.grant == nil {
		return ""
	}
	return c.exchange.session.token
}

// appendRequest appends the call as a request of its own, with its condition.
func (c *Call) appendRequest(buffer []byte) []byte {
	// The method is a registered one, so its name needs no escape.
	buffer = strconv.AppendUint(append(buffer, `{"jsonrpc":"2.0","id":`...), cmp.Or(c.GetRequestTag(), rand.Uint64()), 10)
	buffer = append(buffer, `,"method":"`...)
	buffer = append(append(buffer, c.request.method...), '"')
	params := c.request.params
	if c.request.condition != "" {
		// cutCondition has left the comma before the condition.
		key := c.exchange.session.server.conditionKey
		params = params[:len(params)-len("]")] + "{" + key + ":" + c.request.condition + "}]"
	}
	if params != "" {
		buffer = append(append(buffer, `,"params":`...), params...)
	}
	return append(buffer, '}')
}
