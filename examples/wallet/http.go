package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"bunting.example/wqkv/client"
)

const maxBodyBytes = 4096

var (
	errInvalid  = errors.New("invalid request")
	errNotFound = errors.New("not found")
	errConflict = errors.New("conflict")
)

func (w *wallet) buildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /accounts/{name}", handleJSON(w.createAccount))
	mux.Handle("GET /accounts/{name}", handleJSON(w.readAccount))
	mux.Handle("GET /accounts/{name}/statement", handleJSON(w.readStatement))
	mux.Handle("GET /accounts/{name}/payments/{id}", handleJSON(w.readPayment))
	mux.Handle("PUT /accounts/{name}/payments/{id}", handleJSON(w.submitPayment))
	mux.Handle("PUT /accounts/{name}/payments/{id}/capture", handleJSON(w.capturePayment))
	mux.Handle("PUT /accounts/{name}/payments/{id}/void", handleJSON(w.voidPayment))
	mux.Handle("PUT /accounts/{name}/deposits/{id}", handleJSON(w.deposit))
	mux.Handle("PUT /accounts/{name}/orders/{merchant}/{id}", handleJSON(w.openOrder))
	mux.Handle("PUT /accounts/{name}/orders/{merchant}/{id}/checkout", handleJSON(w.checkOut))
	mux.Handle("PUT /accounts/{name}/orders/{merchant}/{id}/refunds/{refund}", handleJSON(w.refund))
	mux.Handle("PUT /accounts/{name}/exchanges/{id}", handleJSON(w.exchange))
	mux.Handle("PUT /accounts/{name}/freezes/{id}", handleJSON(w.freeze))
	return mux
}

// decodeBody treats an empty body as an empty object. It refuses null, which JavaScript writes for NaN
// and encoding/json ignores: a null "hold" would pay at once.
func decodeBody[Input any](body io.Reader) (input Input, err error) {
	encoded, err := io.ReadAll(body)
	if err != nil || len(encoded) == 0 {
		return input, err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &fields); err != nil || fields == nil {
		return input, errors.New("the body is not a JSON object")
	}
	for name, value := range fields {
		if string(value) == "null" {
			return input, fmt.Errorf("%s is null, expected a value", name)
		}
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&input)
	return input, err
}

func handleJSON[Input, Output any](handle func(*http.Request, Input) (Output, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if input, err := decodeBody[Input](http.MaxBytesReader(writer, request.Body, maxBodyBytes)); err != nil {
			writeError(writer, fmt.Errorf("%w: %w", errInvalid, err))
		} else if output, err := handle(request, input); err != nil {
			writeError(writer, err)
		} else {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(output) // fails only if the caller has disconnected
		}
	}
}

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable // The outcome is unknown, and the caller repeats the request.
	switch {
	case errors.Is(err, errInvalid) || errors.Is(err, client.ErrInvalidArgument):
		status = http.StatusBadRequest
	case errors.Is(err, errNotFound):
		status = http.StatusNotFound
	case errors.Is(err, errConflict) || errors.Is(err, client.ErrFailedPrecondition):
		status = http.StatusConflict
	}
	http.Error(writer, err.Error(), status)
}
