package statuspage

import (
	"context"
	"maps"
	"time"

	"github.com/zamora-pay/zanzibar/internal/node/starvation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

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
