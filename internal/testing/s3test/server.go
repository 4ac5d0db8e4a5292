// Package s3test starts a real S3 server, SeaweedFS, on loopback.
package s3test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// BucketName is the bucket that Start creates.
	BucketName = "history"
	accessKey  = "test-access-key"
	secretKey  = "test-secret-key"
	region     = "us-east-1"

	readyTimeout = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// SetCredentials gives this process, and those that it starts, the credentials of every Server. Call it before any
// test runs in parallel.
func SetCredentials(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
}

// Server is a SeaweedFS process. Call its methods from the test's goroutine.
type Server struct {
	// URL is a history_url with a prefix.
	URL       string
	Client    *minio.Client
	t         *testing.T
	program   string
	directory string
	arguments []string
	// process is nil while the server is stopped.
	process *exec.Cmd
}

// Start returns once the server takes writes. It skips the test if weed is not on PATH.
func Start(t *testing.T) *Server {
	s := &Server{t: t, program: devnettest.FindTool(t, "weed"), directory: t.TempDir()}
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "s3.json"), []byte(identities), diskio.FileMode))
	s.arguments = strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
		-master.volumeSizeLimitMB=256 -master.electionTimeout=300ms -volume.max=64 -volume.minFreeSpace=0
		-volume.preStopSeconds=0 -filer.localSocket=filer.sock
		-s3 -s3.config=s3.json -s3.ip.bind=127.0.0.1 -s3.localSocket=s3.sock -s3.port.iceberg=0`)
	basePort := devnettest.ReservePortRange(t)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		s.arguments = append(s.arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*index),
			fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*index+1))
	}
	endpoint := fmt.Sprint("127.0.0.1:", basePort)
	s.URL = fmt.Sprintf("s3://%s/chains?endpoint=http://%s&region=%s", BucketName, endpoint, region)
	client, err := minio.New(endpoint, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1,
	})
	require.NoError(t, err)
	s.Client = client
	t.Cleanup(s.Stop)
	s.Restart()
	return s
}

// Restart starts the stopped server with its data, and returns once it takes writes.
func (s *Server) Restart() {
	logPath := filepath.Join(s.directory, "log")
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, diskio.FileMode)
	require.NoError(s.t, err)
	defer logFile.Close()
	s.process = exec.Command(s.program, s.arguments...)
	s.process.Dir, s.process.SysProcAttr = s.directory, devnet.NewProcessAttributes()
	s.process.Stdout, s.process.Stderr = logFile, logFile
	require.NoError(s.t, s.process.Start())
	for deadline := time.Now().Add(readyTimeout); ; time.Sleep(pollInterval) {
		// The write shows whether the bucket exists.
		_ = s.Client.MakeBucket(s.t.Context(), BucketName, minio.MakeBucketOptions{})
		// After its start, the server may take one write and then hold the next for 15 s.
		err := errors.Join(s.putProbe(), s.putProbe())
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			log, _ := os.ReadFile(logPath)
			s.t.Fatalf("SeaweedFS takes no write: %v\n%s", err, log)
		}
	}
}

func (s *Server) putProbe() error {
	_, err := s.Client.PutObject(s.t.Context(), BucketName, "ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
	return err
}

// Stop kills the server.
func (s *Server) Stop() {
	if s.process != nil {
		_ = s.process.Process.Kill()
		_ = s.process.Wait()
		s.process = nil
	}
}

// Pause makes every request hang until Resume.
func (s *Server) Pause() { require.NoError(s.t, s.process.Process.Signal(syscall.SIGSTOP)) }

// Resume ends a Pause.
func (s *Server) Resume() { require.NoError(s.t, s.process.Process.Signal(syscall.SIGCONT)) }
