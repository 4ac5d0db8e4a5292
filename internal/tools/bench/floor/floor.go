// Package floor times the least that a durable preconfirmation can cost on this machine: a record
// sent to five servers on loopback, complete when three have written and synced it.
package floor

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	serverCount   = 5
	quorumSize    = 3
	recordBytes   = 2 << 10
	writeCount    = 1500
	writeInterval = 2 * time.Millisecond
	pingCount     = 200
)

// server stores records in a file that is zeroed beforehand, so that a sync writes no metadata.
type server struct {
	file           vfs.File
	client, socket net.Conn
	syncTimes      []time.Duration
}

func (s *server) open(directory string) error {
	var err error
	if s.file, err = vfs.Default.Create(filepath.Join(directory, "records"), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if _, err := s.file.Write(make([]byte, writeCount*recordBytes)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	if s.client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return err
	}
	s.socket, err = listener.Accept()
	return errors.Join(err, s.file.Sync())
}

func (s *server) close() {
	for _, resource := range []io.Closer{s.client, s.socket, s.file} {
		if resource != nil {
			_ = resource.Close()
		}
	}
}

// serve answers pingCount records at once, and writeCount more after storing them.
func (s *server) serve() error {
	defer s.socket.Close()
	record := make([]byte, recordBytes)
	for index := range pingCount + writeCount {
		if _, err := io.ReadFull(s.socket, record); err != nil {
			return err
		}
		if index >= pingCount {
			startedAt := time.Now()
			_, err := s.file.WriteAt(record, int64(index-pingCount)*recordBytes)
			if err = errors.Join(err, s.file.SyncData()); err != nil {
				return err
			}
			s.syncTimes = append(s.syncTimes, time.Since(startedAt))
		}
		if _, err := s.socket.Write(record[:1]); err != nil {
			return err
		}
	}
	return nil
}

// Measure takes about 3 s, with temporary files in directory.
func Measure(ctx context.Context, directory string) (*checker.Floor, error) {
	servers := make([]server, serverCount)
	var group errgroup.Group
	for index := range servers {
		serverDirectory, err := os.MkdirTemp(directory, "floor-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(serverDirectory)
		defer servers[index].close()
		if err := servers[index].open(serverDirectory); err != nil {
			return nil, err
		}
		group.Go(servers[index].serve)
	}
	roundTrips, err := timeRoundTrips(servers)
	if err != nil {
		return nil, err
	}
	writes, err := timeQuorumWrites(ctx, servers)
	if err != nil {
		return nil, err
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &checker.Floor{
		RoundTripMedian: getPercentile(roundTrips, 50), FsyncMedian: getPercentile(servers[0].syncTimes, 50),
		QuorumWriteMedian: getPercentile(writes, 50), QuorumWriteP99: getPercentile(writes, 99),
	}, nil
}

func timeRoundTrips(servers []server) ([]time.Duration, error) {
	var roundTrips []time.Duration
	record := make([]byte, recordBytes)
	for index := range pingCount * serverCount {
		client, startedAt := servers[index%serverCount].client, time.Now()
		if _, err := client.Write(record); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(client, record[:1]); err != nil {
			return nil, err
		}
		roundTrips = append(roundTrips, time.Since(startedAt))
	}
	return roundTrips, nil
}

// timeQuorumWrites sends in open loop: a slow sync delays the records behind it, not the next send.
func timeQuorumWrites(ctx context.Context, servers []server) ([]time.Duration, error) {
	sentAt, ackedAt := make([]time.Time, writeCount), make([][serverCount]time.Time, writeCount)
	errs := make([]error, serverCount)
	var receivers sync.WaitGroup
	for serverIndex := range servers {
		receivers.Go(func() {
			for index := 0; index < writeCount && errs[serverIndex] == nil; index++ {
				_, errs[serverIndex] = io.ReadFull(servers[serverIndex].client, make([]byte, 1))
				ackedAt[index][serverIndex] = time.Now()
			}
		})
	}
	record, startedAt := slices.Repeat([]byte{1}, recordBytes), time.Now()
	for index := range sentAt {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * writeInterval)))
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		sentAt[index] = time.Now()
		for serverIndex := range servers {
			if _, err := servers[serverIndex].client.Write(record); err != nil {
				return nil, err
			}
		}
	}
	receivers.Wait()
	latencies := make([]time.Duration, writeCount)
	for index := range latencies {
		slices.SortFunc(ackedAt[index][:], time.Time.Compare)
		latencies[index] = ackedAt[index][quorumSize-1].Sub(sentAt[index])
	}
	return latencies, errors.Join(errs...)
}

func getPercentile(samples []time.Duration, percent int) time.Duration {
	slices.Sort(samples)
	return samples[(len(samples)-1)*percent/100]
}
