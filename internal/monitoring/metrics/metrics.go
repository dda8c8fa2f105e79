// Package metrics exposes a node's state in the Prometheus format. It keeps no state:
// each scrape converts one NodeState. No label contains a key or a shard, so the series
// count depends only on the number of peers, which the cell size bounds.
package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bunting.example/wqkv/internal/base/bufferlimit"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/security"
)

// NodeState is the state of a node at one scrape.
type NodeState struct {
	Self              quorum.NodeID
	ClusterName, Zone string
	GetNodeName       func(quorum.NodeID) string
	Status            engine.Status
	Traffic           node.Traffic
	Measurements      node.Measurements
	MapVersion        uint64
	ShardCount        int
	BelowMarginCount  int
	// CriticalZoneCounts has, for the zone of each peer, the led shards that its loss would stop.
	CriticalZoneCounts    map[string]int
	MemoryLimitBytes      int64
	FreeDiskBytes         int64
	Forecast              node.DiskForecast
	ArchiveRepairCount    uint64
	FailedArchiveJobCount uint64
	HasFlushMarker        bool
	MinFreeDiskBytes      int64
	IsReady               bool
	Buffers               bufferlimit.Stats
	DroppedLogLineCount   uint64
	CertificateNotAfter   time.Time                 // zero without TLS
	Connections           *security.ConnectionStats // nil without TLS
	Grants                grant.Stats

	BinaryVersion string
	// ProtocolVersion is the cluster's, and MaxProtocolVersion the node's.
	ProtocolVersion, MaxProtocolVersion protocol.Version
}

// NewHandler serves the result of readState, with the standard go_ and process_ metrics.
func NewHandler(readState func(context.Context) (*NodeState, error)) http.Handler {
	processRegistry := prometheus.NewRegistry()
	processRegistry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		state, err := readState(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(state)
		promhttp.HandlerFor(prometheus.Gatherers{processRegistry, registry}, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}

// Describe implements prometheus.Collector. Sending nothing makes the collector unchecked.
func (*NodeState) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *NodeState) Collect(output chan<- prometheus.Metric) {
	s.collectRequests(output)
	s.collectShards(output)
	s.collectRecovery(output)
	s.collectPayments(output)
	s.collectArchive(output)
	s.collectPeers(output)
	s.collectResources(output)
	emitter(output).collectPort(s.IsReady, s.Buffers, s.DroppedLogLineCount)
	if s.Connections != nil {
		s.collectConnections(output)
	}
}

// emitter sends metrics under the prefix wqkv_.
type emitter chan<- prometheus.Metric

// buildDescription takes labels as alternating names and values.
func buildDescription(name, help string, labels []string) *prometheus.Desc {
	constant := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constant[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc("wqkv_"+name, help, nil, constant)
}

func (e emitter) emitValue(description *prometheus.Desc, valueType prometheus.ValueType, value float64) {
	metric, err := prometheus.NewConstMetric(description, valueType, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	e <- metric
}

func (e emitter) emitGauge(name, help string, value float64, labels ...string) {
	e.emitValue(buildDescription(name, help, labels), prometheus.GaugeValue, value)
}

func (e emitter) emitCounter(name, help string, value uint64, labels ...string) {
	e.emitValue(buildDescription(name, help, labels), prometheus.CounterValue, float64(value))
}

func (e emitter) emitHistogram(name, help string, histogram *node.Histogram, labels ...string) {
	var count uint64
	cumulative := map[float64]uint64{}
	for index, bucketCount := range histogram.Buckets {
		if count += bucketCount; index < node.BoundedBucketCount {
			cumulative[float64(node.FirstBucketBound<<index)/float64(time.Second)] = count
		}
	}
	e <- prometheus.MustNewConstHistogram(buildDescription(name, help, labels), count, histogram.SumSeconds, cumulative)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
