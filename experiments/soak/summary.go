package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
)

const (
	secondsPerMinute = 60
	mebibyte         = 1 << 20
	cpuMetric        = "process_cpu_seconds_total"
	residentMetric   = "process_resident_memory_bytes"
)

// sample holds the metrics without labels of each process, by the process's name.
type sample struct {
	unixSeconds int64
	metrics     map[string]map[string]float64
}

// column is the greatest value of a metric among the processes of a role.
type column struct {
	title, role, metric string
	unit                float64
	// isRate selects the mean growth per second. isLeast selects the least sample of the period, not the greatest.
	isRate, isLeast bool
}

func listRoleColumns(role string) []column {
	return []column{
		{title: "cores", role: role, metric: cpuMetric, unit: 1, isRate: true},
		{title: "RSS MiB", role: role, metric: residentMetric, unit: mebibyte},
		// The least heap of a minute is an upper bound of the live heap.
		{title: "least heap MiB", role: role, metric: "go_memstats_heap_alloc_bytes", unit: mebibyte, isLeast: true},
		{title: "goroutines", role: role, metric: "go_goroutines", unit: 1},
		{title: "descriptors", role: role, metric: "process_open_fds", unit: 1},
		{title: "disk MiB", role: role, metric: "soak_disk_bytes", unit: mebibyte},
	}
}

var archiveColumns = []column{
	{title: "index files", role: "producer", metric: "soak_index_files", unit: 1},
	{title: "upload lag s", role: "producer", metric: "producer_upload_backlog_seconds", unit: 1},
	{title: "fsync ms", role: "producer", metric: "disk_write_latency_seconds", unit: 0.001},
}

var machineColumns = []column{
	{title: "storage cores", role: "storage", metric: cpuMetric, unit: 1, isRate: true},
	{title: "storage MiB", role: "storage", metric: "soak_disk_bytes", unit: mebibyte},
	{title: "bench cores", role: "bench", metric: cpuMetric, unit: 1, isRate: true},
	{title: "bench RSS MiB", role: "bench", metric: residentMetric, unit: mebibyte},
	{title: "load average", role: "machine", metric: "soak_load_average", unit: 1},
	{title: "stolen cores", role: "machine", metric: "soak_steal_ticks_total", unit: 100, isRate: true},
	{title: "disk writes MiB/s", role: "machine", metric: "soak_device_written_bytes_total", unit: mebibyte,
		isRate: true},
}

func readSamples(outputDirectory string) (samples []sample, _ error) {
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "samples", "*", "*"))
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		unixSeconds, err := strconv.ParseInt(filepath.Base(filepath.Dir(path)), 10, 64)
		if err != nil {
			return nil, err
		}
		if len(samples) == 0 || samples[len(samples)-1].unixSeconds != unixSeconds {
			samples = append(samples, sample{unixSeconds, map[string]map[string]float64{}})
		}
		contents, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		metrics := map[string]float64{}
		for line := range strings.Lines(string(contents)) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil && !strings.Contains(name, "{") {
				metrics[strings.TrimPrefix(name, "zanzibar_")] = value
			}
		}
		samples[len(samples)-1].metrics[filepath.Base(path)] = metrics
	}
	return samples, nil
}

func (c column) computeValue(samples []sample) (greatest float64) {
	for process := range samples[0].metrics {
		var values []float64
		var times []int64
		for _, current := range samples {
			if value, exists := current.metrics[process][c.metric]; exists && strings.HasPrefix(process, c.role) {
				values = append(values, value)
				times = append(times, current.unixSeconds)
			}
		}
		switch last := len(values) - 1; {
		case last < 1:
		case c.isRate:
			greatest = max(greatest, (values[last]-values[0])/float64(times[last]-times[0]))
		case c.isLeast:
			greatest = max(greatest, slices.Min(values))
		default:
			greatest = max(greatest, slices.Max(values))
		}
	}
	return greatest / c.unit
}

func printRow(cells ...string) { fmt.Printf("| %s |\n", strings.Join(cells, " | ")) }

func printHeader(heading string, titles ...string) {
	fmt.Printf("\n### %s\n\n", heading)
	printRow(titles...)
	printRow(slices.Repeat([]string{"---"}, len(titles))...)
}

// printMetrics prints a row for each minute, and one for the whole load.
func printMetrics(heading string, columns []column, samples []sample, result *report.Report) {
	titles := []string{"minute"}
	for _, current := range columns {
		titles = append(titles, current.title)
	}
	printHeader(heading, titles...)
	printPeriod := func(label string, startSecond, endSecond int) {
		period := slices.DeleteFunc(slices.Clone(samples), func(current sample) bool {
			second := int(current.unixSeconds - result.StartedAt.Unix())
			return second < startSecond || second > endSecond
		})
		cells := []string{label}
		for _, current := range columns {
			if len(period) == 0 {
				break
			}
			decimalCount := 0
			if strings.HasSuffix(current.title, "cores") {
				decimalCount = 2
			}
			cells = append(cells, strconv.FormatFloat(current.computeValue(period), 'f', decimalCount, 64))
		}
		printRow(cells...)
	}
	for second := 0; second < len(result.Seconds); second += secondsPerMinute {
		printPeriod(strconv.Itoa(1+second/secondsPerMinute), second, min(second+secondsPerMinute, len(result.Seconds)))
	}
	printPeriod("all", 0, len(result.Seconds))
}

// printLatency uses the percentiles of each second, because the report has no histogram of a shorter period than all.
func printLatency(result *report.Report) {
	printHeader("Latency", "minute", "median of the p50s", "median of the p99s", "worst p99", "misses")
	for start := 0; start < len(result.Seconds); start += secondsPerMinute {
		var medians, tails []report.Milliseconds
		var missCount int64
		for _, second := range result.Seconds[start:min(start+secondsPerMinute, len(result.Seconds))] {
			medians = append(medians, second.Latency.P50)
			tails = append(tails, second.Latency.P99)
			missCount += second.Latency.MissCount
		}
		slices.Sort(medians)
		slices.Sort(tails)
		printRow(strconv.Itoa(1+start/secondsPerMinute), medians[len(medians)/2].String(),
			tails[len(tails)/2].String(), tails[len(tails)-1].String(), fmt.Sprint(missCount))
	}
}

func printSummary(outputDirectory string) error {
	result := new(report.Report)
	if err := readJSON(filepath.Join(outputDirectory, "report.json"), result); err != nil {
		return err
	}
	samples, err := readSamples(outputDirectory)
	if err != nil {
		return err
	}
	printLatency(result)
	printMetrics("Producers", append(listRoleColumns("producer"), archiveColumns...), samples, result)
	printMetrics("Gateways", listRoleColumns("gateway"), samples, result)
	printMetrics("Brokers", listRoleColumns("broker"), samples, result)
	printMetrics("Machine", machineColumns, samples, result)
	return nil
}
