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

type balanceBody struct {
	Balance int64 `json:"balance"`
}

type stateBody struct {
	State transferState `json:"state"`
}

func (w *wallet) buildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /accounts/{name}", handleJSON(func(request *http.Request) (body balanceBody, err error) {
		if err := decodeBody(request, &body); err != nil {
			return body, err
		}
		return body, w.createAccount(request.Context(), request.PathValue("name"), body.Balance)
	}))
	mux.Handle("GET /accounts/{name}", handleJSON(func(request *http.Request) (balanceBody, error) {
		stored, err := readDocument[account](request.Context(), w.store, accountPrefix+request.PathValue("name"))
		if err != nil {
			return balanceBody{}, err
		}
		return balanceBody{stored.content.Balance}, nil
	}))
	mux.Handle("PUT /transfers/{id}", handleJSON(func(request *http.Request) (stateBody, error) {
		var order transferOrder
		if err := decodeBody(request, &order); err != nil {
			return stateBody{}, err
		}
		state, err := w.submitTransfer(request.Context(), request.PathValue("id"), order)
		return stateBody{state}, err
	}))
	return mux
}

func decodeBody[T any](request *http.Request, body *T) error {
	decoder := json.NewDecoder(io.LimitReader(request.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	return nil
}

func handleJSON[T any](handle func(*http.Request) (T, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		switch body, err := handle(request); {
		case err == nil:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(body) // fails only if the caller has disconnected
		case errors.Is(err, errInvalid) || errors.Is(err, client.ErrInvalidArgument):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case errors.Is(err, errNotFound):
			http.Error(writer, err.Error(), http.StatusNotFound)
		case errors.Is(err, errConflict):
			http.Error(writer, err.Error(), http.StatusConflict)
		default: // the outcome is unknown, and the caller repeats the request
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	}
}
