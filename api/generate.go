// Package api contains the protobuf definitions. The generated code is committed;
// `go generate ./api` rebuilds it.
package api

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.76.0 generate
