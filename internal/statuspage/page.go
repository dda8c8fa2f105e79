// Package statuspage renders the cluster status as one HTML page. The page has no script
// and no external asset, and html/template escapes every name and message.
package statuspage

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/clusterstatus"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed style.css
	styleSource string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"getStyle":          func() template.CSS { return template.CSS(styleSource) },
		"formatLatency":     formatLatency,
		"formatLeaderCount": clusterstatus.FormatLeaderCount,
		"formatCount":       func(count uint64) string { return humanize.Comma(int64(count)) },
	}).Parse(pageSource))

	styleHash             = sha256.Sum256([]byte(styleSource))
	contentSecurityPolicy = "default-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; img-src data:; " +
		"style-src 'sha256-" + base64.StdEncoding.EncodeToString(styleHash[:]) + "'"
)

// pageData is the template's input. It has either Cluster or Error.
type pageData struct {
	ServedBy, Time string
	IsPaused       bool
	Cluster        *clusterView
	Error          error
}

// NewHandler serves the result of getStatus, which must include the shards. The query parameter
// node lists that node's vote tables, and paused stops the periodic reload.
func NewHandler(servedBy string, getStatus func(context.Context) (*wqkvv1.ClusterStatus, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query, statusCode := request.URL.Query(), http.StatusOK
		status, err := getStatus(request.Context())
		data := pageData{ServedBy: servedBy, Time: time.Now().UTC().Format("15:04:05 UTC"), IsPaused: query.Has("paused"), Error: err}
		if err == nil {
			data.Cluster = buildView(status, query.Get("node"))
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

func formatLatency(milliseconds float64) string {
	switch {
	case milliseconds == 0:
		return "–"
	case milliseconds < 10:
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
	return fmt.Sprintf("%.0f ms", milliseconds)
}
