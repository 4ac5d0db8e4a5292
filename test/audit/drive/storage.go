package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	storagePollInterval = time.Second
	// maxExpiredAge bounds the time from a block's expiry to the late reads of its payments.
	maxExpiredAge = 2 * time.Minute
)

// storageObserver lists the blocks in the object storage, with the credentials of the environment.
type storageObserver struct {
	client *minio.Client
	bucket string
}

func newStorageObserver(historyURL string) (*storageObserver, error) {
	location, err := url.Parse(historyURL)
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(location.Query().Get("endpoint"))
	if err != nil || endpoint.Host == "" || location.Scheme != "s3" {
		return nil, fmt.Errorf("the history URL is %q, expected s3://BUCKET/PREFIX?endpoint=URL", historyURL)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Region: location.Query().Get("region"),
		MaxRetries: 1,
	})
	return &storageObserver{client: client, bucket: location.Host}, err
}

// findHeight returns the greatest height up to which the bucket has every block. The bucket must hold one chain.
func (o *storageObserver) findHeight(ctx context.Context) (height uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	isStored := map[uint32]bool{}
	for object := range o.client.ListObjectsIter(ctx, o.bucket, minio.ListObjectsOptions{Recursive: true}) {
		if object.Err != nil {
			return 0, object.Err
		}
		var number uint32
		if _, err := fmt.Sscanf(path.Base(object.Key), "%d-", &number); err == nil {
			isStored[number] = isStored[number] || strings.Contains(object.Key, "/blocks/")
		}
	}
	for isStored[height+1] {
		height++
	}
	return height, ctx.Err()
}

func (o *storageObserver) pollHeight(ctx context.Context, writer *record.Writer) {
	for sleepFor(ctx, storagePollInterval) {
		sentAt := record.Now()
		if height, err := o.findHeight(ctx); err == nil {
			writer.AppendJSON(record.UploadsFile, record.Upload{SentAt: sentAt, Height: height})
		}
	}
}

// drawExpiryDelay returns a time after which a new payment's block has normally left the retention.
func (s *shard) drawExpiryDelay() time.Duration {
	interval := time.Duration(s.plan.Genesis.BlockIntervalMilliseconds) * time.Millisecond
	return time.Duration(s.plan.RetentionBlocks)*interval + rand.N(maxExpiredAge)
}
