package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"bunting.example/wqkv/internal/tools/devcluster"
)

// waitForText waits until the text that readText returns contains expected.
func (c *testCluster) waitForText(expected string, readText func(ctx context.Context) (string, error)) {
	c.t.Helper()
	c.waitUntil(func(ctx context.Context) error {
		text, err := readText(ctx)
		if err == nil && !strings.Contains(text, expected) {
			err = fmt.Errorf("expected %q in a text that ends with:\n%s", expected, text[max(len(text)-2000, 0):])
		}
		return err
	})
}

func (c *testCluster) waitForLogLine(node devcluster.Node, expected string) {
	c.t.Helper()
	c.waitForText(expected, func(context.Context) (string, error) {
		content, err := os.ReadFile(node.LogFile)
		return string(content), err
	})
}

// waitForOutput repeats a client command, whatever its exit code.
func (c *testCluster) waitForOutput(expected string, arguments ...string) {
	c.t.Helper()
	c.waitForText(expected, func(context.Context) (string, error) {
		output, _ := c.runBinary(append(arguments, "--endpoints", strings.Join(c.Endpoints, ","))...)
		return output, nil
	})
}

// fetchBody returns the body also with the error for a status other than expectedStatus.
func (c *testCluster) fetchBody(ctx context.Context, url string, expectedStatus int) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	requireNoError(c.t, err)
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus {
		err = fmt.Errorf("%s answered with status %d, expected %d: %s", url, response.StatusCode, expectedStatus, body)
	}
	return string(body), err
}

func (c *testCluster) waitForResponse(url string, expectedStatus int, expected string) {
	c.t.Helper()
	c.waitForText(expected, func(ctx context.Context) (string, error) { return c.fetchBody(ctx, url, expectedStatus) })
}

func (c *testCluster) waitForReadiness(node devcluster.Node, expectedStatus int, expected string) {
	c.t.Helper()
	c.waitForResponse(node.APIURL+"/readyz", expectedStatus, expected)
}
