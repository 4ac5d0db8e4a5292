package statefiles

import (
	"io"
	"log/slog"
	"time"
)

// progressPeriod is the time between the log lines of a long step of a start.
const progressPeriod = time.Second

// progressLog limits the lines of one step to one per progressPeriod. A step that is shorter logs nothing.
type progressLog struct {
	logger   *slog.Logger
	loggedAt time.Time
}

func newProgressLog(logger *slog.Logger) *progressLog { return &progressLog{logger, time.Now()} }

func (p *progressLog) logIfDue(message string, arguments ...any) {
	if time.Since(p.loggedAt) >= progressPeriod {
		p.loggedAt = time.Now()
		p.logger.Info(message, arguments...)
	}
}

// snapshotProgress logs how much of a snapshot has been read.
type snapshotProgress struct {
	*progressLog
	reader    io.Reader
	source    string
	byteCount int64
}

func (p *snapshotProgress) Read(data []byte) (int, error) {
	count, err := p.reader.Read(data)
	p.byteCount += int64(count)
	p.logIfDue("loading snapshot", "source", p.source, "read_bytes", p.byteCount)
	return count, err
}
