package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDatesCoverWholeDaysOfTheTimeZone(t *testing.T) {
	// In Santiago, 2026-09-06 starts at 01:00.
	period, err := (&statementFlags{from: "2026-09-06", to: "2026-09-06", timeZone: "America/Santiago"}).parsePeriod(false)
	require.NoError(t, err)
	require.Equal(t, "2026-09-06T01:00:00-03:00", period.Start.Format(time.RFC3339))
	require.Equal(t, "2026-09-07T00:00:00-03:00", period.End.Format(time.RFC3339))
	_, err = (&statementFlags{to: "31/01/2027"}).parsePeriod(false)
	require.ErrorContains(t, err, `--to is "31/01/2027", expected a date`)
}
