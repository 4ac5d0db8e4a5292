package main

// An envelope executes once, but can have several hashes: after a void, it may come back with another sponsor or
// signature. No proof shows that two hashes are one payment. Only one of them can become final, though. So while a
// released sale is not booked, its twin, an envelope with the same transfers to the merchant, waits until it is final.
// If the first is still not booked then, the twin has paid for its goods. The first may be another purchase after all,
// and is released again if it becomes final too.

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/client"
)

const (
	bookedSuffix = ".booked"
	// twinSuffix marks a hash that has had a twin, so that its repeated preconfirmation releases nothing.
	twinSuffix = ".twin"
)

// checkTwin takes a proven sale that is not released under its hash, and reports whether it must wait to be final.
// Otherwise the sale has taken over the release of a twin, or is the one that later twins wait for.
func (t *till) checkTwin(proven *client.Payment, releasedPath string) (mustWait bool, _ error) {
	if proven.Transfers == nil {
		return false, nil
	}
	content, err := json.Marshal(slices.DeleteFunc(slices.Clone(proven.Transfers), func(other client.PaymentTransfer) bool {
		return other.To != t.merchant
	}))
	if err != nil {
		return false, err
	}
	// This file names the newest released sale with that content.
	contentPath := filepath.Join(t.salesDirectory, fmt.Sprintf("%x.content", sha256.Sum256(content)))
	twinName, err := os.ReadFile(contentPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	twinPath := filepath.Join(t.salesDirectory, string(twinName))
	hasTwin := len(twinName) > 0 && twinPath != releasedPath && isPresent(twinPath) && !isPresent(twinPath+bookedSuffix)
	switch {
	case proven.Status != client.StatusFinal && (hasTwin || isPresent(releasedPath+twinSuffix)):
		return true, writeFileDurably(releasedPath+twinSuffix, nil)
	case !hasTwin:
		return false, writeFileDurably(contentPath, []byte(filepath.Base(releasedPath)))
	}
	if err := writeFileDurably(twinPath+twinSuffix, nil); err != nil {
		return false, err
	}
	if err := errors.Join(os.Rename(twinPath, releasedPath), syncDirectory(t.salesDirectory)); err != nil {
		return false, err
	}
	_, err = fmt.Fprintf(t.output, "replaced: %s pays for the goods of %s\n", proven.Hash, twinName)
	return false, err
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
