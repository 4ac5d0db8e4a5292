package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
)

const (
	backupIdleTimeout = time.Minute
	// idleTickCount divides the idle timeout. A pause of this process counts as one tick, however long it is.
	idleTickCount       = 60
	maxBackupErrorBytes = 4096
)

// backupDownload is a request to a producer's admin port.
type backupDownload struct {
	client        *http.Client
	adminEndpoint string
	genesisHash   common.Hash
	isForced      bool
	// idleTimeout bounds the time without a byte or a progress report from the producer.
	idleTimeout time.Duration
}

type savedBackup struct {
	height    uint64
	byteCount int64
	warnings  []string
}

// saveToFile creates the file at path only if the whole backup has arrived and its checksum matches.
func (d backupDownload) saveToFile(ctx context.Context, path string) (saved savedBackup, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var idleTicks atomic.Int64
	go func() {
		for ctxtime.Sleep(ctx, d.idleTimeout/idleTickCount) == nil {
			if idleTicks.Add(1) >= idleTickCount {
				cancel(fmt.Errorf("no progress for %s; the producer may be paused, or its disk full", d.idleTimeout))
			}
		}
	}()
	tracedCtx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		idleTicks.Store(0)
		return nil
	}})
	err = diskio.WriteFile(path, func(file io.Writer) error {
		response, err := d.sendRequest(tracedCtx)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		saved.warnings = response.Header.Values(producernode.BackupWarningHeader)
		var writeErr error
		body := io.TeeReader(response.Body, diskio.WriterFunc(func(data []byte) (count int, _ error) {
			idleTicks.Store(0)
			count, writeErr = file.Write(data)
			saved.byteCount += int64(count)
			return count, writeErr
		}))
		if saved.height, err = backup.Verify(body, d.genesisHash); err == nil {
			_, err = io.Copy(io.Discard, body)
		}
		if writeErr != nil {
			return writeErr
		} else if err != nil {
			return fmt.Errorf("the producer has stopped, or its log has the reason: %w", err)
		}
		return nil
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return saved, err
}

// sendRequest returns a response with status 200.
func (d backupDownload) sendRequest(ctx context.Context) (*http.Response, error) {
	url := "https://" + d.adminEndpoint + producernode.BackupPath
	if d.isForced {
		url += "?" + producernode.BackupForceParameter
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := d.client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("the producer is not running, or its log has the reason: %w", err)
	} else if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxBackupErrorBytes))
	reason := strings.TrimSpace(string(body))
	switch response.StatusCode {
	case http.StatusConflict:
		return nil, fmt.Errorf("%s\nTry again later, back up another producer, or pass --force to save what this one has", reason)
	case http.StatusInternalServerError:
		return nil, errors.New(reason)
	default:
		return nil, fmt.Errorf("%s answers %s; the producer may still be starting", d.adminEndpoint, response.Status)
	}
}
