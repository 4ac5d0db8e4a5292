package statuspage

import (
	"context"
	"maps"
	"time"

	"github.com/zamora-pay/zanzibar/internal/node/starvation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// admissionPath is polled by every gateway, so its answer is much cheaper than a report.
const admissionPath = "/status/node/admission"

type admission struct {
	RefusalReason string `json:"refusalReason"`
}

// FetchRefusalReason returns why the producer with that metrics endpoint refuses every payment. It returns "" also
// if endpoint is empty or the producer does not answer.
func FetchRefusalReason(ctx context.Context, endpoint string) string {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var answer admission
	if endpoint == "" || fetchJSON(ctx, "http://"+endpoint+admissionPath, &answer) != nil {
		return ""
	}
	return answer.RefusalReason
}

// FetchPeerGateways asks the gateways of endpoints, other than own, for their readiness and their timer lag.
func FetchPeerGateways(ctx context.Context, endpoints map[string]string, own wire.NodeID) []starvation.Peer {
	endpoints = maps.Clone(endpoints)
	maps.DeleteFunc(endpoints, func(name, _ string) bool {
		id, err := wire.ParseNodeID(name)
		return err != nil || id.Role != wire.RoleGateway || id == own
	})
	var peers []starvation.Peer
	for _, node := range fetchReports(ctx, endpoints, map[wire.NodeID]*Node{}) {
		var peer starvation.Peer
		if report := node.Report; report != nil {
			peer.IsReady = report.NotReadyReason == "" && report.Gateway != nil && report.Gateway.IsPreconfirming
			peer.Lag = time.Duration(report.TimerLag * float64(time.Second))
		}
		peers = append(peers, peer)
	}
	return peers
}
