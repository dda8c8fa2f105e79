package dataapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/security"
)

func postJSON(t *testing.T, client *http.Client, url, body string) (statusCode int, text string) {
	response, err := client.Post(url, "application/json", strings.NewReader(body))
	requireNoError(t, err)
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(encoded)
}

func TestNullIsRefusedInEveryField(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	http1 := &http.Client{Transport: &http.Transport{}}
	defer http1.CloseIdleConnections()
	methods := wqkvv1.File_wqkv_v1_kv_proto.Services().ByName("KV").Methods()
	for methodIndex := range methods.Len() {
		method := methods.Get(methodIndex)
		if method.IsStreamingServer() {
			continue
		}
		for index := range method.Input().Fields().Len() {
			name := method.Input().Fields().Get(index).TextName()
			for _, client := range []*http.Client{http1, f.httpClient} {
				for _, padding := range []string{"", strings.Repeat(" ", 8<<10)} {
					statusCode, text := postJSON(t, client, f.url+formatProcedure(string(method.Name())), fmt.Sprintf(`{%q: null%s}`, name, padding))
					if statusCode != http.StatusBadRequest || !strings.Contains(text, name+" is null") {
						t.Errorf("%s with a null %s returned %d %s", method.Name(), name, statusCode, text)
					}
				}
			}
		}
	}
	if statusCode, text := postJSON(t, http1, f.url+formatProcedure("Get"), `{"key": "a\":null"}`); statusCode != http.StatusOK {
		t.Errorf("a key that contains the word null returned %d %s", statusCode, text)
	}
}

func TestMalformedNumbersAreRefused(t *testing.T) {
	f := newFixture(t, security.RoleWrite)
	for method, fields := range map[string][]string{
		"Put": {`"value": "1e10"`, `"value": "1E+5"`, `"value": "-2e3"`, `"value": "\n1250"`, `"balance": 12E`},
		"Add": {`"delta": 12e`, `"delta": 12.0e `, `"delta": "12e"`, `"delta": "1,250"`, `"delta": 1, "min_balance": -5e`},
	} {
		condition := map[string]string{"Put": "overwrite", "Add": "create"}[method]
		for index, field := range fields {
			body := fmt.Sprintf(`{"key": %q, "idempotency_key": "%d", %q: true, %s}`, method, index, condition, field)
			if statusCode, text := postJSON(t, f.httpClient, f.url+formatProcedure(method), body); statusCode != http.StatusBadRequest {
				t.Errorf("%s returned %d %s, expected status 400", body, statusCode, text)
			}
		}
	}
}
