package jsonrpc

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls  *prometheus.CounterVec
	errors *prometheus.CounterVec
	// refusals is the counter of CodeUnavailable in errors. An overload would spend 5% of a refusal on its lookup.
	refusals prometheus.Counter
}

func newMetrics(server *Server) metrics {
	factory := promauto.With(server.options.Registerer)
	for _, gauge := range []struct {
		name, help string
		budgets    []*Budget
	}{
		{"waiting_reads", "Unanswered calls other than payments.", []*Budget{server.waitingCalls[classRead], server.pairedCalls}},
		{"waiting_payments", "Unanswered payment calls.", []*Budget{server.waitingCalls[classPayment]}},
		{"buffered_request_bytes", "Bytes of unanswered requests and of subscriptions above 1 KiB, and of batches.",
			[]*Budget{server.requestBytes, server.smallRequestBytes, server.filterBytes}},
		{"buffered_response_bytes", "Bytes of large unsent results, and of unsent notifications.", []*Budget{server.responseBytes}},
		{"websocket_connections", "Open WebSocket connections.", []*Budget{server.webSockets}},
		{"subscriptions", "Active subscriptions.", []*Budget{server.subscriptions}},
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zanzibar_rpc_" + gauge.name, Help: gauge.help},
			func() (used float64) {
				for _, budget := range gauge.budgets {
					used += float64(budget.GetUsed())
				}
				return used
			})
	}
	created := metrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zanzibar_rpc_calls_total", Help: "JSON-RPC calls of known methods.",
		}, []string{"method"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zanzibar_rpc_errors_total", Help: "JSON-RPC error responses.",
		}, []string{"code"}),
	}
	created.refusals = created.errors.WithLabelValues(strconv.Itoa(CodeUnavailable))
	return created
}

func (m *metrics) countError(code int) {
	if code == CodeUnavailable {
		m.refusals.Inc()
	} else {
		m.errors.WithLabelValues(strconv.Itoa(code)).Inc()
	}
}
