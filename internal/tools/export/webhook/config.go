package webhook

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	defaultConcurrency = 16
	maxConcurrency     = 1024
	secretPrefix       = "whsec_"
	// minSecretBytes is the least that Standard Webhooks permits.
	minSecretBytes = 24
)

// namePattern keeps a name usable as that of a file, also where case is ignored.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

// Endpoint is one receiver of messages.
type Endpoint struct {
	name string
	url  string
	// signers has more than one element while a secret is being replaced.
	signers []*standardwebhooks.Webhook
	// addresses is nil if the endpoint gets all payments.
	addresses map[common.Address]bool
	// firstBlock is 0 for the newest final block at the endpoint's first start.
	firstBlock  uint64
	concurrency int
}

type endpointTable struct {
	Name         string   `toml:"name"`
	URL          string   `toml:"url"`
	SecretFile   string   `toml:"secret_file"`
	Addresses    []string `toml:"addresses"`
	AllAddresses bool     `toml:"all_addresses"`
	FromBlock    *uint64  `toml:"from_block"`
	Concurrency  *int     `toml:"concurrency"`
}

// ReadEndpoints reads and checks the TOML file at path, and the secrets that it names.
func ReadEndpoints(path string) ([]*Endpoint, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file struct {
		Tables []endpointTable `toml:"endpoint"`
	}
	if err := config.DecodeTOML(contents, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(file.Tables) == 0 {
		return nil, fmt.Errorf("%s has no table [[endpoint]]", path)
	}
	var endpoints []*Endpoint
	for _, table := range file.Tables {
		endpoint, err := table.buildEndpoint(filepath.Dir(path))
		if err != nil {
			return nil, fmt.Errorf("%s: endpoint %q: %w", path, table.Name, err)
		}
		if slices.ContainsFunc(endpoints, func(other *Endpoint) bool { return other.name == table.Name }) {
			return nil, fmt.Errorf("%s: two endpoints have the name %q", path, table.Name)
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

func (t *endpointTable) buildEndpoint(directory string) (*Endpoint, error) {
	// No error quotes the URL, which may hold a credential.
	parsedURL, err := url.Parse(t.URL)
	switch {
	case !namePattern.MatchString(t.Name):
		return nil, fmt.Errorf("name does not match %s", namePattern)
	case err != nil || parsedURL.Host == "" || parsedURL.Scheme != "http" && parsedURL.Scheme != "https":
		return nil, errors.New("url is invalid, expected https://host/path or http://host/path")
	case t.AllAddresses == (len(t.Addresses) > 0):
		return nil, errors.New("expected either a list of addresses or all_addresses = true")
	case t.FromBlock != nil && *t.FromBlock == 0:
		return nil, errors.New("from_block is 0, expected at least 1")
	case t.Concurrency != nil && (*t.Concurrency < 1 || *t.Concurrency > maxConcurrency):
		return nil, fmt.Errorf("concurrency is %d, expected 1 to %d", *t.Concurrency, maxConcurrency)
	case t.SecretFile == "":
		return nil, errors.New("secret_file is missing")
	}
	endpoint := &Endpoint{name: t.Name, url: t.URL, concurrency: defaultConcurrency}
	if t.FromBlock != nil {
		endpoint.firstBlock = *t.FromBlock
	}
	if t.Concurrency != nil {
		endpoint.concurrency = *t.Concurrency
	}
	if !t.AllAddresses {
		endpoint.addresses = map[common.Address]bool{}
	}
	for index, text := range t.Addresses {
		address, err := chain.ParseAddress(text)
		if err == nil {
			// The zero address would select every mint and burn.
			err = chain.ValidateReceiver(address)
		}
		if err != nil {
			return nil, fmt.Errorf("addresses[%d]: %w", index, err)
		}
		endpoint.addresses[address] = true
	}
	secretPath := t.SecretFile
	if !filepath.IsAbs(secretPath) {
		secretPath = filepath.Join(directory, secretPath)
	}
	endpoint.signers, err = readSigners(secretPath)
	return endpoint, err
}

func readSigners(path string) (signers []*standardwebhooks.Webhook, _ error) {
	contents, err := keyfile.Read(path)
	if err != nil {
		return nil, err
	}
	for index, secret := range strings.Fields(string(contents)) {
		encoded, hasPrefix := strings.CutPrefix(secret, secretPrefix)
		key, err := base64.StdEncoding.DecodeString(encoded)
		if !hasPrefix || err != nil || len(key) < minSecretBytes {
			return nil, fmt.Errorf("secret %d of %s is invalid, expected %s and at least %d bytes in base64",
				index+1, path, secretPrefix, minSecretBytes)
		}
		signer, err := standardwebhooks.NewWebhookRaw(key)
		if err != nil {
			return nil, err
		}
		signers = append(signers, signer)
	}
	if len(signers) == 0 {
		return nil, fmt.Errorf("%s has no secret", path)
	}
	return signers, nil
}

func (e *Endpoint) isOwnAddress(address common.Address) bool {
	return e.addresses == nil || e.addresses[address]
}
