// Wallet is an HTTP service with accounts, payments, holds, checkouts, refunds and exchanges that take effect exactly once.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"strings"
	"time"

	"bunting.example/wqkv/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7400,127.0.0.1:7401", "comma-separated addresses of wqkv nodes")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "address of this service")
	assets := flag.String("assets", "USD,EUR", "comma-separated currencies")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	service := &wallet{store}
	if err == nil {
		err = service.createOwnAccounts(ctx, strings.Split(*assets, ","))
	}
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())

	server := &http.Server{Handler: service.buildHandler(), ReadTimeout: 10 * time.Second}
	log.Fatal(server.Serve(listener))
}
