package main

import (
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
	mux.Handle("PUT /accounts/{name}/payments/{id}", handleJSON(w.submitPayment))
	mux.Handle("PUT /accounts/{name}/payments/{id}/capture", handleJSON(w.capturePayment))
	mux.Handle("PUT /accounts/{name}/payments/{id}/void", handleJSON(w.voidPayment))
	return mux
}

// handleJSON treats an empty body as an empty object.
func handleJSON[Input, Output any](handle func(*http.Request, Input) (Output, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var input Input
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&input); err != nil && !errors.Is(err, io.EOF) {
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
