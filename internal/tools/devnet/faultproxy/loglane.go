package faultproxy

import (
	"bytes"
	"crypto/tls"
	"io"
	"time"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// relayLogLane relays a gateway's log link to a producer frame by frame. While the gateway is frozen,
// each side gets only keepalives from the other, and the producer gets answers from the frozen window.
func (r *route) relayLogLane(toGateway, toProducer *shapedConnection) {
	// The producer's handshake comes first, so the gateway's completes only if the producer responds.
	producer := tls.Client(toProducer, r.dialer.Credentials.NewClientConfig(wire.Address{Node: r.target.Credentials.Node(), Lane: wire.LaneLog}))
	_ = producer.SetReadDeadline(time.Now().Add(handshakeTimeout))
	if producer.Handshake() != nil || producer.SetReadDeadline(time.Time{}) != nil {
		toGateway.Close()
		return
	}
	gateway := tls.Server(toGateway, r.target.Credentials.NewServerConfig())
	if gateway.Handshake() != nil {
		toProducer.Close()
		return
	}
	// Both goroutines write whole frames to the producer, and a tls.Conn serializes its writes.
	go func() {
		r.relayFrames(producer, gateway, func(*window, wire.Message) {})
		toProducer.Close()
	}()
	var answers bytes.Buffer
	r.relayFrames(gateway, producer, func(frozenWindow *window, request wire.Message) {
		// A frozen gateway cannot answer a request that a cut withholds.
		if r.backward.Load().isWithholding() {
			return
		}
		for _, answer := range frozenWindow.answer(uint8(r.target.Credentials.Node().Index), request) {
			_ = transport.AppendMessageFrame(&answers, answer) // A window is smaller than the message limit.
		}
		if answers.Len() > 0 {
			r.dialer.frozenAnswers.Add(1)
			_, _ = answers.WriteTo(producer)
			answers.Reset()
		}
	})
	toGateway.Close()
}

// relayFrames forwards and records frames until source fails. While the gateway is frozen it passes
// each message to intercept, and forwards a keepalive in its place.
func (r *route) relayFrames(destination io.Writer, source io.Reader, intercept func(*window, wire.Message)) {
	frames := transport.NewFrameReader(source)
	var pending bytes.Buffer
	for isHello := true; ; isHello = false {
		payload, err := frames.ReadFrame()
		if err != nil {
			return
		}
		frozenWindow := r.backward.Load().frozenWindow
		if isHello || frozenWindow == nil {
			transport.AppendFrame(&pending, payload)
		} else {
			transport.AppendFrame(&pending, nil)
		}
		if !frames.HasBufferedFrame() {
			if _, err := pending.WriteTo(destination); err != nil {
				return
			}
		}
		if isHello || len(payload) == 0 {
			continue
		}
		if message, err := wire.Decode(payload); err != nil {
			continue
		} else if frozenWindow != nil {
			intercept(frozenWindow, message)
		} else {
			r.network.recorder.record(message)
		}
	}
}
