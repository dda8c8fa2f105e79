// Wallet is an HTTP service with accounts and transfers that survive a crash at any step.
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
	recoveryInterval := flag.Duration("recovery-interval", time.Minute, "delay between scans for unfinished transfers")
	crashAfterDebit := flag.Bool("crash-after-debit", false, "exit between debit and credit, to demonstrate recovery")
	flag.Parse()

	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	store, err := client.New(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	service := &wallet{store: store, afterDebit: func() {
		if *crashAfterDebit {
			log.Fatal("exiting between debit and credit")
		}
	}}
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())

	go func() {
		for ; ; time.Sleep(*recoveryInterval) {
			if err := service.recoverTransfers(context.Background()); err != nil {
				log.Printf("recover transfers: %v", err)
			}
		}
	}()
	server := &http.Server{Handler: service.buildHandler(), ReadTimeout: 10 * time.Second}
	log.Fatal(server.Serve(listener))
}
