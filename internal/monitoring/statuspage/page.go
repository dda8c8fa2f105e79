// Package statuspage renders the cluster status as one HTML page. The page has no external
// asset and no script but its refresh timer, and html/template escapes every name and message.
package statuspage

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed style.css
	styleSource string
	//go:embed refresh.js
	scriptSource string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"getStyle":           func() template.CSS { return template.CSS(styleSource) },
		"getScript":          func() template.JS { return template.JS(scriptSource) },
		"describeLatency":    clusterstatus.DescribeLatency,
		"describeEventScope": clusterstatus.DescribeEventScope,
		"describeZoneLoss":   clusterstatus.DescribeZoneLoss,
		"describeWrites":     clusterstatus.DescribeWrites,
		"sumWriteAttempts":   clusterstatus.SumWriteAttempts,
		"formatHealth":       clusterstatus.FormatHealth,
		"getTableCountPrefix": func(status *wqkvv1.ClusterStatus) string {
			return formatPrefix(clusterstatus.GetTableCountPrefix(status))
		},
		"getRatePrefix": func(status *wqkvv1.ClusterStatus) string { return formatPrefix(clusterstatus.GetRatePrefix(status)) },
		"formatVersion": clusterstatus.FormatVersion,
		"formatKey":     formatKey,
		"hasOuterSpace": hasOuterSpace,
		"formatRate":    formatRate,
		"formatLatency": formatLatency,
		"formatBytes":   humanize.IBytes, "formatArchiveSize": clusterstatus.FormatArchiveSize,
		"formatTimeUntilFull": clusterstatus.FormatTimeUntilFull, "formatLastWrite": clusterstatus.FormatLastWrite, "describeContent": clusterstatus.DescribeContent,
		"formatLeaderCount": clusterstatus.FormatLeaderCount,
		"formatCount":       func(count uint64) string { return humanize.Comma(int64(count)) },
	}).Parse(pageSource))

	contentSecurityPolicy = "default-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'; img-src data:; connect-src 'self'; " +
		"style-src " + hashSource(styleSource) + "; script-src " + hashSource(scriptSource)
)

func hashSource(source string) string {
	hash := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

// pageData is the template's input. It has either Cluster or Error.
type pageData struct {
	ServedBy, Time string
	IsPaused       bool
	// Node, Key and Shard are the query parameters.
	Node, Key, Shard string
	Cluster          *clusterView
	Error            error
}

// ShardFinder returns the shard of a key, or an error if the key is invalid.
type ShardFinder func(key string) (uint32, error)

// NewHandler serves the result of getStatus. The query parameters node, key and shard restrict the page
// to a node or a shard, and paused stops the periodic refresh. A HEAD request only shows that the process answers.
func NewHandler(servedBy string, getStatus StatusGetter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			writer.Header().Set("Cache-Control", "no-store")
			return
		}
		query, statusCode := request.URL.Query(), http.StatusOK
		observed, err := observeCluster(request.Context(), getStatus)
		now := time.Now().UTC()
		data := pageData{ServedBy: servedBy, Time: now.Format("15:04:05 UTC"), IsPaused: query.Has("paused"), Node: query.Get("node"), Key: query.Get("key"), Shard: query.Get("shard"), Error: err}
		if err == nil {
			data.Cluster = buildView(observed, now, parseSelection(observed.status, data.Node, data.Key, data.Shard, observed.findShard))
		} else {
			statusCode = http.StatusServiceUnavailable
		}
		var page bytes.Buffer
		if err := pageTemplate.Execute(&page, data); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		writer.WriteHeader(statusCode)
		_, _ = page.WriteTo(writer) // It fails only if the caller has disconnected.
	})
}

func formatPrefix(prefix string) string { return strings.Replace(prefix, ">=", "≥ ", 1) }

func hasOuterSpace(key string) bool { return strings.TrimSpace(key) != key }

// formatKey quotes a key that has characters which would not be visible.
func formatKey(key string) string {
	if hasOuterSpace(key) || strings.ContainsFunc(key, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(key)
	}
	return key
}

func formatLatency(milliseconds float64) string {
	switch {
	case milliseconds == 0:
		return "–"
	case milliseconds < 10:
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
	return fmt.Sprintf("%.0f ms", milliseconds)
}

func formatRate(perSecond float64) string {
	if perSecond > 0 && perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return humanize.Comma(int64(perSecond + 0.5))
}
