package client_test

import (
	"testing"

	"bunting.example/wqkv/client"
)

func TestAbsentValueErasesNoBalance(t *testing.T) {
	_, c := startCluster(t)
	_, err := c.Put(t.Context(), client.PutRequest{Key: testKey, Balance: new(int64(1000))})
	expectError(t, err, nil)

	absent := client.PutRequest{Key: testKey, Overwrite: true}
	_, err = c.Put(t.Context(), absent)
	expectError(t, err, client.ErrInvalidArgument)
	asyncErrors := make(chan error, 1)
	c.PutAsync(absent, func(_ client.WriteResult, err error) { asyncErrors <- err })
	expectError(t, <-asyncErrors, client.ErrInvalidArgument)
	_, err = c.Update(t.Context(), testKey, func([]byte, bool) ([]byte, error) { return nil, nil })
	expectError(t, err, client.ErrInvalidArgument)
	expectValue(t, c, "1000")
}

func TestEmptyValueThatWasReadCanBeWritten(t *testing.T) {
	_, c := startCluster(t)
	create := client.PutRequest{Key: testKey, Value: []byte{}}
	_, err := c.Put(t.Context(), create)
	expectError(t, err, nil)
	conflict, err := c.Put(t.Context(), create)
	expectError(t, err, nil)
	entry, err := c.Get(t.Context(), testKey)
	expectError(t, err, nil)
	entries, err := c.BatchGet(t.Context(), []string{testKey})
	expectError(t, err, nil)
	updated, err := c.Update(t.Context(), testKey, func(value []byte, _ bool) ([]byte, error) { return value, nil })
	expectError(t, err, nil)
	values := map[string][]byte{"Put": conflict.Value, "Get": entry.Value, "BatchGet": entries[0].Value, "Update": updated.Value, "ScanAll": nil}
	for entry, err := range c.ScanAll(t.Context(), "") {
		expectError(t, err, nil)
		values["ScanAll"] = entry.Value
	}
	for method, value := range values {
		if result, err := c.Put(t.Context(), client.PutRequest{Key: testKey, Value: value, Overwrite: true}); !result.Applied {
			t.Errorf("Put of the value from %s returned %+v and error %v, expected it to apply", method, result, err)
		}
	}
}
