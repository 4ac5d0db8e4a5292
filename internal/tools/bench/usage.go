package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const usageSampleInterval = time.Second

type processSample struct {
	cpuSeconds  float64
	memoryBytes uint64
}

// processMeter accumulates the samples of one node across its restarts.
type processMeter struct {
	node       Node
	previous   *processSample
	cpuSeconds float64
	peakBytes  uint64
}

func (m *processMeter) addSample(sample processSample) {
	if m.previous != nil {
		if sample.cpuSeconds < m.previous.cpuSeconds {
			m.previous.cpuSeconds = 0
		}
		m.cpuSeconds += sample.cpuSeconds - m.previous.cpuSeconds
	}
	m.previous, m.peakBytes = &sample, max(m.peakBytes, sample.memoryBytes)
}

// measureUsage samples every node, and this process, until ctx ends.
func (r *run) measureUsage(ctx context.Context) []checker.Usage {
	self := Node{Node: checker.Node{Name: fmt.Sprintf("bench-%d", r.workload.ShardIndex), Role: "bench"}}
	meters := []*processMeter{{node: self}}
	for _, node := range r.cluster.Nodes {
		meters = append(meters, &processMeter{node: node})
	}
	sampleAll := func() {
		processIDs := map[string]int{}
		if r.cluster.GetProcessIDs != nil {
			processIDs = r.cluster.GetProcessIDs()
		}
		processIDs[self.Name] = os.Getpid()
		var samplers sync.WaitGroup
		for _, meter := range meters {
			samplers.Go(func() {
				sample, err := sampleProcess(processIDs[meter.node.Name])
				if err != nil && meter.node.MetricsURL != "" {
					sample, err = scrapeMetrics(r.clients.httpClient, meter.node.MetricsURL)
				}
				if err == nil {
					meter.addSample(sample)
				}
			})
		}
		samplers.Wait()
	}
	startedAt := time.Now()
	for sampleAll(); ctx.Err() == nil; sampleAll() {
		_ = ctxtime.Sleep(ctx, usageSampleInterval)
	}
	var usage []checker.Usage
	for _, meter := range meters {
		if meter.previous != nil {
			usage = append(usage, checker.Usage{
				Node: meter.node.Node, CPUCores: meter.cpuSeconds / time.Since(startedAt).Seconds(), PeakMemoryBytes: meter.peakBytes,
			})
		}
	}
	return usage
}

func sampleProcess(pid int) (processSample, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processSample{}, err
	}
	stat, err := process.Stat()
	return processSample{stat.CPUTime(), uint64(stat.ResidentMemory())}, err
}

func scrapeMetrics(client *http.Client, url string) (processSample, error) {
	var sample processSample
	response, err := client.Get(url)
	if err != nil {
		return sample, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return sample, err
	}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if strings.HasSuffix(name, "process_cpu_seconds_total") {
				sample.cpuSeconds = metric.GetCounter().GetValue()
			} else if strings.HasSuffix(name, "process_resident_memory_bytes") {
				sample.memoryBytes = uint64(metric.GetGauge().GetValue())
			}
		}
	}
	if sample.memoryBytes == 0 {
		return sample, errors.New("no process metrics at " + url)
	}
	return sample, nil
}
