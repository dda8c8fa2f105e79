package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/daemon/node"
)

// ProxyState is the state of a proxy at one scrape.
type ProxyState struct {
	IsReady             bool
	PendingRequests     int64
	Buffers             bufferlimit.Stats
	DroppedLogLineCount uint64
}

// ProxyMetrics records a proxy's calls and serves them. It is safe for concurrent use.
type ProxyMetrics struct {
	readState func(context.Context) ProxyState
	registry  *prometheus.Registry
	durations *prometheus.HistogramVec
}

// NewProxyMetrics includes the standard go_ and process_ metrics.
func NewProxyMetrics(readState func(context.Context) ProxyState) *ProxyMetrics {
	m := &ProxyMetrics{readState: readState, registry: prometheus.NewRegistry(), durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "wqkv_proxy_request_duration_seconds", Help: "Time from a valid request to its outcome, retries included, by method and gRPC code.",
		Buckets: prometheus.ExponentialBuckets(node.FirstBucketBound.Seconds(), 2, node.BoundedBucketCount),
	}, []string{"method", "code"})}
	m.registry.MustRegister(m.durations, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// ObserveCall records one call, or one operation of a stream.
func (m *ProxyMetrics) ObserveCall(method, code string, duration time.Duration) {
	m.durations.WithLabelValues(method, code).Observe(duration.Seconds())
}

func (m *ProxyMetrics) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	state, registry := m.readState(request.Context()), prometheus.NewRegistry()
	registry.MustRegister(&state)
	promhttp.HandlerFor(prometheus.Gatherers{m.registry, registry}, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

// Describe implements prometheus.Collector. Sending nothing makes the collector unchecked.
func (*ProxyState) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *ProxyState) Collect(output chan<- prometheus.Metric) {
	e := emitter(output)
	e.emitGauge("proxy_pending_requests", "Requests without an outcome.", float64(s.PendingRequests))
	e.collectPort(s.IsReady, s.Buffers, s.DroppedLogLineCount)
}

// collectPort emits what a node and a proxy have in common.
func (e emitter) collectPort(isReady bool, buffers bufferlimit.Stats, droppedLogLineCount uint64) {
	e.emitCounter("dropped_log_lines_total", "Log lines lost because stderr was blocked or closed.", droppedLogLineCount)
	e.emitGauge("ready", "1 if /readyz succeeds.", convertBool(isReady))
	e.emitGauge("caller_buffer_bytes", "Memory that waits for gRPC and JSON callers to send or read.", float64(buffers.UsedBytes))
	e.emitCounter("caller_buffer_refusals_total", "Requests and responses dropped at the memory limit of the callers' buffers.", buffers.RefusalCount)
	e.emitCounter("caller_buffer_evictions_total", "Connections closed at the memory limit of the callers' buffers.", buffers.EvictionCount)
}
