package devnet

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	faultPath         = "/fault"
	frozenAnswersPath = "/frozen-answers"
	maxControlBytes   = 1 << 20
)

// controlAddress is the contents of control.json, which only the devnet's owner can read. The token
// keeps other users and web pages from injecting faults.
type controlAddress struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

// serveControl starts the control server and publishes its address.
func (s *supervisor) serveControl(listener net.Listener) (*http.Server, error) {
	address := controlAddress{URL: "http://" + listener.Addr().String(), Token: rand.Text()}
	if err := writeJSON(filepath.Join(s.directory, controlName), address); err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+faultPath, s.handleFault)
	routes.HandleFunc("POST "+frozenAnswersPath, func(writer http.ResponseWriter, _ *http.Request) {
		counts := map[string]uint64{}
		if s.network != nil {
			counts = s.network.CountFrozenAnswers()
		}
		_ = json.NewEncoder(writer).Encode(counts)
	})
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+address.Token)) != 1 {
			http.Error(writer, "the control token belongs to another devnet", http.StatusUnauthorized)
			return
		}
		routes.ServeHTTP(writer, request)
	})}
	go func() { _ = server.Serve(listener) }() // It ends when the server is closed.
	return server, nil
}

func (s *supervisor) handleFault(writer http.ResponseWriter, request *http.Request) {
	var arguments []string
	var fault *Fault
	var result *FaultResult
	err := json.NewDecoder(io.LimitReader(request.Body, maxControlBytes)).Decode(&arguments)
	if err == nil {
		fault, err = ParseFault(arguments)
	}
	if err == nil {
		result, err = s.applyFault(request.Context(), fault)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	s.printf("%s fault %s: %s\n", time.Now().Format(timeLayout), strings.Join(arguments, " "), result)
	_ = json.NewEncoder(writer).Encode(result)
}

// String lists the nodes, or counts them if there are many.
func (r *FaultResult) String() string {
	const maxListedCount = 5
	summarize := func(names []string) string {
		if len(names) > maxListedCount {
			return fmt.Sprintf("%d nodes", len(names))
		}
		return strings.Join(names, ",")
	}
	if r.Peers == nil {
		return summarize(r.Nodes)
	}
	return summarize(r.Nodes) + " and " + summarize(r.Peers)
}

// ApplyFault applies a fault to the devnet in directory and returns when it is in force. The
// arguments are those of "devnet fault", such as "cut", "leader", "producers".
func ApplyFault(ctx context.Context, directory string, arguments ...string) (*FaultResult, error) {
	if _, err := ParseFault(arguments); err != nil {
		return nil, err
	}
	result := new(FaultResult)
	if err := callControl(ctx, directory, faultPath, arguments, result); err != nil {
		return nil, err
	}
	return result, nil
}

// CountFrozenAnswers returns, by gateway name, how many producer requests have been answered from a
// frozen window since the devnet in directory started.
func CountFrozenAnswers(ctx context.Context, directory string) (map[string]uint64, error) {
	var counts map[string]uint64
	err := callControl(ctx, directory, frozenAnswersPath, nil, &counts)
	return counts, err
}

func callControl(ctx context.Context, directory, path string, arguments []string, result any) error {
	var address controlAddress
	if err := readRuntimeFile(directory, controlName, &address); err != nil {
		return err
	}
	body, err := json.Marshal(arguments)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+address.Token)
	request.Close = true
	response, err := loopbackClient.Do(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("%w in %s: its supervisor has exited", ErrNotRunning, directory)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
		return errors.New(string(bytes.TrimSpace(message)))
	}
	return json.NewDecoder(response.Body).Decode(result)
}
