package asynclog

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedDestinationDropsLinesAndReportsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		var writer *Writer
		writer = NewWriter(destination, 14, func(lineCount int) { fmt.Fprintf(writer, "dropped %d\n", lineCount) })
		fmt.Fprintln(writer, "first")
		synctest.Wait()
		for index := range 5 {
			fmt.Fprintln(writer, "line", index)
		}
		go func() {
			writer.Close(time.Minute)
			destination.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "first\nline 0\nline 1\ndropped 3\n", string(output))
	})
}

func TestCloseGivesUpOnABlockedDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		defer reader.Close()
		writer, startedAt := NewWriter(destination, 100, nil), time.Now()
		fmt.Fprintln(writer, "line")
		writer.Close(time.Second)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}
