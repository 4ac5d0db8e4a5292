package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

// verdict is the accepting side's answer to a hello. The values are part of the wire format.
type verdict uint8

const (
	verdictAccepted verdict = iota
	// verdictForbidden means that the dialer's role may not use the lane, or that it is not on the allow-list.
	verdictForbidden
	// verdictOlderProcess and verdictNewerProcess mean that another process with the dialer's identity
	// holds a live link, and say whether it started before or after the dialer.
	verdictOlderProcess
	verdictNewerProcess
	// verdictSuperseded means that a later connection of the same dialer has already arrived.
	verdictSuperseded
)

func (v verdict) Error() string {
	switch v {
	case verdictForbidden:
		return "refused: this node's role or name may not use the lane"
	case verdictOlderProcess, verdictNewerProcess:
		return "refused: another process with this node's identity is connected"
	case verdictSuperseded:
		return "refused: superseded by a later connection"
	}
	return fmt.Sprintf("refused with verdict %d", uint8(v))
}

// hello is the first frame in each direction. The dialer sends its own first.
type hello struct {
	// Incarnation is drawn at random for each Mesh.
	Incarnation uint64
	// Attempt orders the connections of one incarnation.
	Attempt uint64
	Uptime  time.Duration
	Verdict verdict
	// IsRenewal asks to continue the dialer's link on this connection.
	IsRenewal bool
}

func writeHello(writer io.Writer, message hello) error {
	payload, err := binary.Append(nil, binary.BigEndian, message)
	if err != nil {
		return err
	}
	var buffer bytes.Buffer
	AppendFrame(&buffer, payload)
	_, err = writer.Write(buffer.Bytes())
	return err
}

// sendHello sends the dialer's hello and returns the answer. A refusal is a verdict.
func sendHello(connection *tls.Conn, request hello) (hello, error) {
	if err := connection.SetDeadline(time.Now().Add(helloTimeout)); err != nil {
		return hello{}, err
	}
	if err := writeHello(connection, request); err != nil {
		return hello{}, err
	}
	answer, err := readHello(connection)
	if err == nil && answer.Verdict != verdictAccepted {
		err = answer.Verdict
	}
	return answer, err
}

// byteReader returns one byte per Read, so that a FrameReader cannot read ahead.
type byteReader struct{ io.Reader }

func (r byteReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), 1)])
}

// readHello reads exactly one frame. It ignores trailing bytes in it, which leaves room for more fields.
func readHello(reader io.Reader) (hello, error) {
	var message hello
	payload, err := NewFrameReader(byteReader{reader}).ReadFrame()
	if err == nil {
		_, err = binary.Decode(payload, binary.BigEndian, &message)
	}
	return message, err
}
