package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	voidPollInterval = 250 * time.Millisecond
	// voidLookbackBlocks is how far behind the final height a poll starts.
	voidLookbackBlocks = 4
)

func init() {
	if os.Getenv(observerVariable) == "" {
		return
	}
	if err := runObserver(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// observer is the state of the child process that observer.go describes.
type observer struct {
	clock
	// wake signals that the queue has grown.
	wake chan struct{}

	mu struct {
		sync.Mutex
		// queue is in order of time, because each time is read under the mutex.
		queue       []sighting
		finalHeight uint64
	}
}

// runObserver returns when input has ended and all sightings are written.
func runObserver(input io.Reader, output io.Writer) error {
	if _, err := output.Write([]byte{0}); err != nil {
		return err
	}
	var settings observerSettings
	if err := gob.NewDecoder(input).Decode(&settings); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	clients, err := newRPCClients(&Cluster{Nodes: settings.Nodes}, settings.Token)
	if err != nil {
		return err
	}
	o := &observer{clock: newClockAt(settings.Origin), wake: make(chan struct{}, 1)}
	o.mu.finalHeight = settings.FinalHeight
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, input)
	}()
	for _, node := range clients.servingNodes {
		go o.watchHeads(ctx, node, settings.Nodes[node].WebSocketURL, true)
		go o.watchHeads(ctx, node, settings.Nodes[node].WebSocketURL+provisionalPath, false)
		go o.watchVoids(ctx, node, clients.final[node])
	}
	return o.writeSightings(ctx, gob.NewEncoder(output))
}

func (o *observer) writeSightings(ctx context.Context, encoder *gob.Encoder) error {
	for isRunning := true; isRunning; {
		select {
		case <-o.wake:
		case <-ctx.Done():
			isRunning = false
		}
		o.mu.Lock()
		queue := o.mu.queue
		o.mu.queue = nil
		o.mu.Unlock()
		for _, seen := range queue {
			if err := encoder.Encode(seen); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSighting sets the time of seen, and never waits for the parent.
func (o *observer) addSighting(seen sighting) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if seen.Void != nil {
		seen.Void.SeenAt = o.getTime()
	} else {
		seen.Head.SeenAt = o.getTime()
		if seen.Head.IsFinal {
			o.mu.finalHeight = max(o.mu.finalHeight, seen.Head.Number)
		}
	}
	o.mu.queue = append(o.mu.queue, seen)
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// watchHeads follows newHeads at url until ctx ends.
func (o *observer) watchHeads(ctx context.Context, node uint8, url string, isFinal bool) {
	heads := subscriptions{url: url, method: "eth_subscribe", params: [][]any{{"newHeads"}}}
	heads.handleEvent = func(_ int, header *fastjson.Value) {
		if number, hasNumber := pipeline.GetQuantity(header.Get("number")); hasNumber {
			head := &checker.Head{Number: number, Hash: common.HexToHash(pipeline.GetText(header, "hash")), IsFinal: isFinal}
			o.addSighting(sighting{Node: node, Head: head})
		}
	}
	for isRunning := true; isRunning; isRunning = ctxtime.Sleep(ctx, pipeline.ReconnectDelay) == nil {
		_ = heads.follow(ctx)
	}
}

// watchVoids polls one node until ctx ends.
func (o *observer) watchVoids(ctx context.Context, node uint8, client *rpc.Client) {
	for ctxtime.Sleep(ctx, voidPollInterval) == nil {
		o.mu.Lock()
		finalHeight := o.mu.finalHeight
		o.mu.Unlock()
		voids, _ := fetchVoids(ctx, client, finalHeight-min(finalHeight, voidLookbackBlocks))
		for _, void := range voids {
			o.addSighting(sighting{Node: node, Void: &void})
		}
	}
}
