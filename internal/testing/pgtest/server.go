// Package pgtest starts a real PostgreSQL server, which listens only on a Unix socket.
package pgtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	readyTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

// Server is a postgres process.
type Server struct {
	t         testing.TB
	directory string
	arguments []string
	// credential is nil unless the test runs as root, which PostgreSQL does not. It is then that of the user nobody.
	credential    *syscall.Credential
	databaseCount atomic.Int64
	process       *os.Process
	// exited is closed when process has ended.
	exited chan struct{}
}

// Start returns once the server takes connections. It skips the test if initdb is not on PATH. settings have the form
// name=value.
func Start(t testing.TB, settings ...string) *Server {
	devnettest.FindTool(t, "initdb")
	// Unlike t.TempDir, the directory has a short path, and no parent that excludes another user.
	directory, err := os.MkdirTemp("", "pgtest")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	s := &Server{t: t, directory: directory, arguments: []string{"-D", "data", "-h", "", "-k", directory}}
	for _, setting := range settings {
		s.arguments = append(s.arguments, "-c", setting)
	}
	if os.Getuid() == 0 {
		s.selectUnprivilegedUser()
	}
	output, err := s.newCommand("initdb", "-D", "data", "-U", "postgres", "--no-sync", "--no-locale", "-E", "UTF8").
		CombinedOutput()
	require.NoError(t, err, string(output))
	t.Cleanup(func() { s.sendStopSignal(syscall.SIGQUIT) })
	s.Restart()
	return s
}

func (s *Server) selectUnprivilegedUser() {
	account, err := user.Lookup("nobody")
	require.NoError(s.t, err)
	userID, err := strconv.Atoi(account.Uid)
	require.NoError(s.t, err)
	groupID, err := strconv.Atoi(account.Gid)
	require.NoError(s.t, err)
	require.NoError(s.t, os.Chown(s.directory, userID, groupID))
	s.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
}

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir = s.directory
	command.SysProcAttr = devnet.NewProcessAttributes()
	command.SysProcAttr.Credential = s.credential
	return command
}

// Restart starts the killed server with its data, and returns once it takes connections.
func (s *Server) Restart() {
	logPath := filepath.Join(s.directory, "log")
	logFile, err := os.Create(logPath)
	require.NoError(s.t, err)
	defer logFile.Close()
	s.startProcess(logFile)
	for deadline := time.Now().Add(readyTimeout); ; time.Sleep(pollInterval) {
		connection, err := pgx.Connect(s.t.Context(), s.formatURL("postgres"))
		if err == nil {
			require.NoError(s.t, connection.Close(s.t.Context()))
			return
		}
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(logPath)
			s.t.Fatalf("PostgreSQL takes no connection: %v\n%s", err, log)
		}
		select {
		case <-s.exited:
			// A server refuses to start until the child processes of a killed one have ended.
			s.startProcess(logFile)
		default:
		}
	}
}

func (s *Server) startProcess(logFile *os.File) {
	command := s.newCommand("postgres", s.arguments...)
	command.Stdout = logFile
	command.Stderr = logFile
	require.NoError(s.t, command.Start())
	exited := make(chan struct{})
	s.process = command.Process
	s.exited = exited
	go func() {
		defer close(exited)
		_ = command.Wait() // Restart reports a server that does not start.
	}()
}

// Kill sends SIGKILL, so the next start recovers from the write-ahead log.
func (s *Server) Kill() { s.sendStopSignal(syscall.SIGKILL) }

func (s *Server) sendStopSignal(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Signal(signal) // It fails if the process has ended.
		<-s.exited
	}
}

func (s *Server) formatURL(database string) string {
	return fmt.Sprintf("postgres://postgres@/%s?host=%s", database, s.directory)
}

// CreateDatabase returns the URL of a new, empty database.
func (s *Server) CreateDatabase(t testing.TB) string {
	name := fmt.Sprint("test", s.databaseCount.Add(1))
	_, err := Connect(t, s.formatURL("postgres")).Exec(t.Context(), "CREATE DATABASE "+name)
	require.NoError(t, err)
	return s.formatURL(name)
}

// Connect returns a connection that the end of the test closes.
func Connect(t testing.TB, url string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

// QueryColumn returns the only column of a query's result.
func QueryColumn[Value any](t testing.TB, connection *pgx.Conn, query string, arguments ...any) []Value {
	t.Helper()
	rows, err := connection.Query(t.Context(), query, arguments...)
	require.NoError(t, err)
	values, err := pgx.CollectRows(rows, pgx.RowTo[Value])
	require.NoError(t, err)
	return values
}
