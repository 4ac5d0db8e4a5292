package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"toOrdinal": func(index int) int { return index + 1 },
}).Parse(pageSource))

// The plot area, in the SVG coordinates of report.html.
const (
	plotWidth  = 900
	plotHeight = 200
)

type tick struct {
	Position float64
	Label    string
}

type series struct {
	Name, Class string
	// Path is SVG path data.
	Path string
}

// chart is a line plot over the time of the run.
type chart struct {
	Title                  string
	Series                 []series
	XTicks, YTicks, Faults []tick
	// Limit is the height of the target line, or 0.
	Limit float64

	getX, getY func(float64) float64
}

func roundCoordinate(value float64) float64 { return math.Round(value*10) / 10 }

// findTickStep returns 1, 2 or 5 times a power of ten, so that span has at most maxTickCount steps.
func findTickStep(span, maxTickCount float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(span/maxTickCount)))
	for _, multiple := range []float64{1, 2, 5} {
		if span/(multiple*magnitude) <= maxTickCount {
			return multiple * magnitude
		}
	}
	return 10 * magnitude
}

func (r *Report) newChart(title string, getY func(float64) float64) *chart {
	span := max(r.DurationSeconds, 1)
	if gaps := r.Blocks.Gaps; len(gaps) > 0 {
		span = max(span, gaps[len(gaps)-1].AtSeconds)
	}
	c := &chart{Title: title, getY: getY, getX: func(seconds float64) float64 { return roundCoordinate(max(seconds, 0) / span * plotWidth) }}
	for seconds, step := 0.0, findTickStep(span, 12); seconds <= span; seconds += step {
		c.XTicks = append(c.XTicks, tick{c.getX(seconds), fmt.Sprintf("%.6g s", seconds)})
	}
	for _, fault := range r.Faults {
		c.Faults = append(c.Faults, tick{c.getX(fault.AtSeconds), fault.Text})
	}
	return c
}

func (r *Report) newLinearChart(title string, maximum float64) *chart {
	step := findTickStep(maximum, 5)
	top := math.Ceil(maximum/step) * step
	c := r.newChart(title, func(value float64) float64 { return roundCoordinate(plotHeight * (1 - value/top)) })
	for index := range int(math.Round(top/step)) + 1 {
		c.YTicks = append(c.YTicks, tick{c.getY(float64(index) * step), fmt.Sprintf("%.8g", float64(index)*step)})
	}
	return c
}

func (c *chart) addSeries(name, class string, count int, getPoint func(index int) (seconds, value float64)) {
	var path strings.Builder
	for index, command := 0, "M"; index < count; index, command = index+1, "L" {
		seconds, value := getPoint(index)
		fmt.Fprintf(&path, "%s%g %g", command, c.getX(seconds), c.getY(value))
	}
	c.Series = append(c.Series, series{name, class, path.String()})
}

func (r *Report) addPerSecondSeries(c *chart, name, class string, getValue func(*Second) float64) {
	c.addSeries(name, class, len(r.Seconds), func(index int) (float64, float64) { return float64(index) + 0.5, getValue(&r.Seconds[index]) })
}

// buildLatencyChart has a logarithmic axis from 0.1 ms to 10 s, and misses one decade above.
func (r *Report) buildLatencyChart() *chart {
	labels := []string{"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "miss"}
	topDecade := float64(len(labels) - 1)
	c := r.newChart("Confirmation latency, by scheduled second", func(milliseconds float64) float64 {
		return roundCoordinate(plotHeight * (1 - min(max(math.Log10(milliseconds)+1, 0), topDecade)/topDecade))
	})
	for decade, label := range labels {
		c.YTicks = append(c.YTicks, tick{c.getY(math.Pow10(decade - 1)), label})
	}
	c.Limit = c.getY(float64(ToMilliseconds(LatencyTarget)))
	r.addPerSecondSeries(c, "max", "third", func(second *Second) float64 { return float64(second.Latency.Max) })
	r.addPerSecondSeries(c, "p99", "second", func(second *Second) float64 { return float64(second.Latency.P99) })
	r.addPerSecondSeries(c, "p50", "first", func(second *Second) float64 { return float64(second.Latency.P50) })
	return c
}

func (r *Report) buildGapChart() *chart {
	c := r.newLinearChart("Gap before each block, in ms", 1.1*max(float64(r.Blocks.WorstGap), float64(r.Blocks.GapLimit), 1))
	if r.Blocks.GapLimit > 0 {
		c.Limit = c.getY(float64(r.Blocks.GapLimit))
	}
	c.addSeries("gap", "first", len(r.Blocks.Gaps), func(index int) (float64, float64) {
		return r.Blocks.Gaps[index].AtSeconds, float64(r.Blocks.Gaps[index].Gap)
	})
	return c
}

func (r *Report) buildRateChart() *chart {
	maximum := 5
	for _, second := range r.Seconds {
		maximum = max(maximum, second.PreconfirmedCount, second.FinalCount, int(second.Latency.Count))
	}
	c := r.newLinearChart("Payments per second", 1.05*float64(maximum))
	r.addPerSecondSeries(c, "scheduled", "third", func(second *Second) float64 { return float64(second.Latency.Count) })
	r.addPerSecondSeries(c, "answered final", "second", func(second *Second) float64 { return float64(second.FinalCount) })
	r.addPerSecondSeries(c, "answered preconfirmed", "first", func(second *Second) float64 { return float64(second.PreconfirmedCount) })
	return c
}

// WriteHTML writes the report as one page that needs no script and no other file.
func (r *Report) WriteHTML(writer io.Writer) error {
	return pageTemplate.Execute(writer, struct {
		*Report
		Failure error
		Charts  []*chart
	}{r, r.Judge(), []*chart{r.buildLatencyChart(), r.buildGapChart(), r.buildRateChart()}})
}
