package pipeline

import (
	"bufio"
	"crypto/tls"
	"net"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

const (
	// sessionReadBytes holds the response with a proof.
	sessionReadBytes  = 8 << 10
	sessionWriteBytes = 2 << 10
	// maxSessionIdleTime is the age of the last call past which a connection is replaced: a proxy may have closed it.
	maxSessionIdleTime = 10 * time.Second
)

// Session makes calls as one client does, with one HTTP request for each. It has a connection of its own, and so needs
// neither the locks nor the timers of a fasthttp.HostClient.
type Session struct {
	pool *sessionPool
	// assigned passes an id to the idle worker of the session.
	assigned chan uint32
	request  fasthttp.Request
	response fasthttp.Response
	buffer   []byte
	parser   fastjson.Parser

	// conn is nil before the first call, and after a failed one. tcp is the connection beneath it.
	conn, tcp          net.Conn
	reader             *bufio.Reader
	writer             *bufio.Writer
	deadline, calledAt time.Time
}

func newSession(pool *sessionPool) *Session {
	session := &Session{
		pool: pool, assigned: make(chan uint32, 1),
		reader: bufio.NewReaderSize(nil, sessionReadBytes), writer: bufio.NewWriterSize(nil, sessionWriteBytes),
	}
	session.request.SetRequestURI(pool.URL)
	session.request.Header.SetMethod(fasthttp.MethodPost)
	session.request.Header.SetContentType("application/json")
	return session
}

// SetToken sets the bearer token of the following calls. A handler sets one for all of its sessions or for none.
func (s *Session) SetToken(token string) {
	s.buffer = append(append(s.buffer[:0], "Bearer "...), token...)
	s.request.Header.SetBytesV(fasthttp.HeaderAuthorization, s.buffer)
}

// Call sends the members "method" and "params" that appendCall appends. The response is valid until the next call.
// It is nil if the request failed, or if the answer is not JSON.
func (s *Session) Call(appendCall func(buffer []byte) []byte) *fastjson.Value {
	s.buffer = append(s.buffer[:0], `{"jsonrpc":"2.0","id":1,`...)
	s.buffer = append(appendCall(s.buffer), '}')
	s.request.SetBodyRaw(s.buffer)
	if s.sendRequest() != nil {
		s.disconnect()
		return nil
	}
	if s.response.ConnectionClose() {
		s.disconnect()
	}
	return ParseJSON(&s.parser, s.response.Body())
}

// sendRequest also reads the response.
func (s *Session) sendRequest() error {
	now := time.Now()
	deadline := now.Add(s.pool.Timeout)
	if s.conn == nil || now.Sub(s.calledAt) > maxSessionIdleTime {
		if err := s.connect(deadline); err != nil {
			return err
		}
	}
	s.calledAt = now
	if s.deadline.Before(deadline) {
		s.deadline = deadline.Add(deadlineSlack)
		_ = s.conn.SetDeadline(s.deadline)
	}
	if err := s.request.Write(s.writer); err != nil {
		return err
	}
	if err := s.writer.Flush(); err != nil {
		return err
	}
	return s.response.Read(s.reader)
}

func (s *Session) connect(deadline time.Time) error {
	s.disconnect()
	dialed, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", s.pool.address)
	if err != nil {
		return err
	}
	s.tcp = socket.Wrap(dialed)
	s.conn = s.tcp
	s.deadline = deadline
	_ = s.tcp.SetDeadline(deadline)
	if s.pool.tlsConfig != nil {
		secured := tls.Client(s.tcp, s.pool.tlsConfig)
		if err := secured.Handshake(); err != nil {
			s.disconnect()
			return err
		}
		s.conn = secured
	}
	s.reader.Reset(s.conn)
	s.writer.Reset(s.conn)
	return nil
}

func (s *Session) disconnect() {
	if s.conn != nil {
		// The Close of a TLS connection would wait to write an alert.
		_ = s.tcp.Close()
		s.conn = nil
	}
}
