// Wallet is an HTTP service with accounts, payments and holds that take effect exactly once.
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
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())

	service := &wallet{store}
	server := &http.Server{Handler: service.buildHandler(), ReadTimeout: 10 * time.Second}
	log.Fatal(server.Serve(listener))
}
