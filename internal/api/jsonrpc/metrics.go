package jsonrpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls  *prometheus.CounterVec
	errors *prometheus.CounterVec
}

func newMetrics(server *Server) metrics {
	factory := promauto.With(server.options.Registerer)
	for _, gauge := range []struct {
		name, help string
		budget     *Budget
	}{
		{"waiting_reads", "Unanswered calls other than payments.", server.waitingCalls[classRead]},
		{"waiting_payments", "Unanswered payment calls.", server.waitingCalls[classPayment]},
		{"buffered_request_bytes", "Bytes of large unanswered requests.", server.requestBytes},
		{"buffered_response_bytes", "Bytes of large unsent results.", server.responseBytes},
		{"websocket_connections", "Open WebSocket connections.", server.webSockets},
		{"subscriptions", "Active subscriptions.", server.subscriptions},
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zanzibar_rpc_" + gauge.name, Help: gauge.help},
			func() float64 { return float64(gauge.budget.GetUsed()) })
	}
	return metrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zanzibar_rpc_calls_total", Help: "JSON-RPC calls of known methods.",
		}, []string{"method"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zanzibar_rpc_errors_total", Help: "JSON-RPC error responses.",
		}, []string{"code"}),
	}
}
