// Command idlesubscribers holds many payments subscriptions of the Go SDK on one gateway, each on a connection of its
// own, until it is interrupted. It prints its counts once a second. journal/idle-subscribers.md has the results.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
)

// sourceAddressCount is the number of loopback addresses, and so of clients: one may hold only half of a port.
const sourceAddressCount = 8

func main() {
	url := flag.String("url", "", "the gateway, on loopback")
	token := flag.String("token", "", "an operator token, for a private chain")
	count := flag.Int("count", 13_500, "the number of subscriptions")
	rate := flag.Int("rate", 2000, "the subscriptions that start per second")
	gap := flag.Duration("gap", 0, "FollowOptions.HeartbeatGap")
	flag.Parse()

	var startedCount, heartbeatCount, failureCount atomic.Int64
	options := client.Options{OnFailover: func(string, error) { failureCount.Add(1) }}
	if *token != "" {
		options.Token = client.StaticToken(*token)
	}
	connections := make([]*client.Client, sourceAddressCount)
	for index := range connections {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+index))}}
		options.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
		var err error
		connections[index], err = client.New([]string{*url}, options)
		if err != nil {
			log.Fatal(err)
		}
	}
	follow := func(index int) {
		connection := connections[index%sourceAddressCount]
		addresses := make([]common.Address, 1)
		binary.BigEndian.PutUint64(addresses[0][:], uint64(index)+1)
		isStarted, followOptions := false, client.FollowOptions{HeartbeatGap: *gap}
		for _, err := range connection.FollowPayments(context.Background(), addresses, followOptions) {
			if err != nil {
				log.Fatal(err)
			}
			if !isStarted {
				isStarted = true
				startedCount.Add(1)
			}
			heartbeatCount.Add(1)
		}
	}
	startTime := time.Now()
	for index := range *count {
		time.AfterFunc(time.Duration(index)*time.Second/time.Duration(*rate), func() { follow(index) })
	}
	for range time.Tick(time.Second) {
		fmt.Printf("%3.0f s: %d subscribed, %d heartbeats, %d failovers\n",
			time.Since(startTime).Seconds(), startedCount.Load(), heartbeatCount.Load(), failureCount.Load())
	}
}
