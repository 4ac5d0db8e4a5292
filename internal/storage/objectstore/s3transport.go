package objectstore

import (
	"errors"
	"io"
	"net/http"
	"sync"
)

var errAttemptEnded = errors.New("the attempt has ended")

// attemptTransport stops the reads of a request's body once its attempt has ended. After an early answer, net/http goes
// on reading, while the library rewinds the same body for the next attempt.
type attemptTransport struct{ http.RoundTripper }

func (t attemptTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return t.RoundTripper.RoundTrip(request)
	}
	body := &attemptBody{ReadCloser: request.Body}
	request = request.Clone(request.Context())
	request.Body, request.GetBody = body, nil
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		body.end()
		return nil, err
	}
	response.Body = attemptAnswer{response.Body, body}
	return response, nil
}

type attemptBody struct {
	io.ReadCloser
	mutex    sync.Mutex
	hasEnded bool
}

func (b *attemptBody) Read(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasEnded {
		return 0, errAttemptEnded
	}
	return b.ReadCloser.Read(data)
}

func (b *attemptBody) end() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasEnded = true
}

type attemptAnswer struct {
	io.ReadCloser
	requestBody *attemptBody
}

func (a attemptAnswer) Close() error {
	a.requestBody.end()
	return a.ReadCloser.Close()
}
