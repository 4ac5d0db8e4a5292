package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	startMargin = 3 * time.Second
	// A schedule has one of each episode in each of these intervals, if it fits.
	producerLossInterval  = 110 * time.Second
	soloLossInterval      = 150 * time.Second
	corruptionInterval    = 200 * time.Second
	voidInterval          = 55 * time.Second
	logOutageInterval     = 60 * time.Second
	storageOutageInterval = 70 * time.Second
	totalOutageInterval   = 240 * time.Second
	// voidLeadTime has no other fault, so that the peers are preconfirming when a void episode starts.
	voidLeadTime         = 2 * time.Second
	maxPlacementAttempts = 200
)

// Options selects a schedule. The same options and cluster give the same schedule.
type Options struct {
	Seed     uint64
	Duration time.Duration
	// MeanGap is the mean time between the starts of the random faults that are added to the episodes.
	MeanGap time.Duration
	Kinds   []Kind
	// FixedFaults are part of the schedule, whatever their kinds. Their IDs must count from 1.
	FixedFaults []Fault
}

type generator struct {
	Options
	cluster                      record.Cluster
	random                       *rand.Rand
	producers, brokers, gateways []string
	verifiers                    []string
	faults                       []Fault
	// voidLeads has the interval before each void episode, up to its kill.
	voidLeads []Fault
}

// Generate returns a schedule that passes Validate, in the order of the start times.
// It first places the episodes that the checks of the promises need, and then random faults that overlap them and each other.
func Generate(cluster record.Cluster, options Options) []Fault {
	g := &generator{
		Options: options, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 0)),
		producers: cluster.ListNames(record.Producer), brokers: cluster.ListNames(record.Broker), gateways: cluster.ListNames(record.Gateway),
		verifiers: cluster.ListNames(record.Verifier), faults: slices.Clone(options.FixedFaults),
	}
	g.addEpisodes(soloLossInterval, g.drawSoloLoss)
	g.addEpisodes(producerLossInterval, g.drawProducerLoss)
	g.addEpisodes(corruptionInterval, g.drawCorruption)
	g.addEpisodes(voidInterval, g.drawVoid)
	g.addEpisodes(logOutageInterval, g.drawLogOutage)
	g.addEpisodes(totalOutageInterval, g.drawTotalOutage)
	g.addEpisodes(options.MeanGap, g.drawRandomFault)
	if len(cluster.ListNames(record.Storage)) > 0 {
		g.addEpisodes(storageOutageInterval, g.drawStorageOutage)
	}
	slices.SortStableFunc(g.faults, func(a, b Fault) int { return cmp.Compare(a.StartMilliseconds, b.StartMilliseconds) })
	return g.faults
}

// addEpisodes draws episodes, whose times start at 0, and moves each to a random time at which the guard allows it.
func (g *generator) addEpisodes(interval time.Duration, drawEpisode func() []Fault) {
	for range int(g.Duration / interval) {
		for range maxPlacementAttempts {
			if g.tryEpisode(drawEpisode(), g.drawBetween(startMargin.Milliseconds(), g.Duration.Milliseconds())) {
				break
			}
		}
	}
}

func (g *generator) tryEpisode(episode []Fault, offsetMilliseconds int64) (isAdded bool) {
	faults := g.faults
	isVoid := len(episode) == 2 && episode[1].Kind == Kill
	lead := Fault{StartMilliseconds: offsetMilliseconds - voidLeadTime.Milliseconds(), EndMilliseconds: offsetMilliseconds + episode[len(episode)-1].StartMilliseconds}
	if isVoid && overlapsAny(lead, faults) {
		return false
	}
	for _, fault := range episode {
		fault.ID = len(faults) + 1
		fault.StartMilliseconds += offsetMilliseconds
		fault.EndMilliseconds += offsetMilliseconds
		if !slices.Contains(g.Kinds, fault.Kind) || overlapsAny(fault, g.voidLeads) || validateAddition(g.cluster, faults, fault, g.Duration) != nil {
			return false
		}
		faults = append(faults, fault)
	}
	if g.faults = faults; isVoid {
		g.voidLeads = append(g.voidLeads, lead)
	}
	return true
}

func overlapsAny(fault Fault, others []Fault) bool {
	return slices.ContainsFunc(others, func(other Fault) bool { return fault.overlaps(other, 0) })
}

func (g *generator) drawBetween(low, high int64) int64 {
	return low + g.random.Int64N(max(1, high-low))
}

func drawOne[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }

// drawSubset returns count of the names, and the others.
func (g *generator) drawSubset(names []string, count int) (selected, others []string) {
	names = slices.Clone(names)
	g.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:count:count], names[count:]
}

// drawNodes returns nodes of one role: one node in half of the draws, and otherwise any number.
func (g *generator) drawNodes(names []string) []string {
	selected, _ := g.drawSubset(names, drawOne(g, 1, 1+g.random.IntN(len(names))))
	return selected
}

// drawMinority returns one producer, or of five mostly two, and the other producers.
func (g *generator) drawMinority() (minority, majority []string) {
	count := len(g.producers) / 2
	if count > 1 {
		count = drawOne(g, 1, count, count)
	}
	return g.drawSubset(g.producers, count)
}

func (g *generator) drawProducerLoss() []Fault {
	kind := drawOne(g, Wipe, Replace, OldDisk)
	nodes := []string{drawOne(g, g.producers...)}
	if len(g.producers)/2 > 1 {
		nodes, _ = g.drawMinority()
	}
	return []Fault{{Kind: kind, Nodes: nodes, EndMilliseconds: g.drawBetween(500, 3000)}}
}

// drawSoloLoss erases the disks of a minority that has sealed alone, before any other node has heard of those blocks.
func (g *generator) drawSoloLoss() []Fault {
	solo, peers := g.drawMinority()
	return []Fault{
		{Kind: Cut, Nodes: solo, Peers: slices.Concat(peers, g.gateways), EndMilliseconds: 5000},
		{Kind: Wipe, Nodes: solo, StartMilliseconds: 4000, EndMilliseconds: 6000},
	}
}

func (g *generator) drawCorruption() []Fault {
	return []Fault{{Kind: CorruptDisk, Nodes: []string{drawOne(g, g.producers...)}, EndMilliseconds: 1000}}
}

// drawVoid isolates a minority and kills the others just after they have preconfirmed payments that it lacks. They stay
// down for longer than a void may take. There is no void if the survivor was the leader, or a seal came in between.
func (g *generator) drawVoid() []Fault {
	survivor, peers := g.drawMinority()
	killAt := g.drawBetween(100, 300)
	return []Fault{
		{Kind: Cut, Nodes: survivor, Peers: slices.Concat(peers, g.gateways), EndMilliseconds: 6000},
		{Kind: Kill, Nodes: peers, StartMilliseconds: killAt, EndMilliseconds: 6500},
	}
}

func (g *generator) drawLogOutage() []Fault {
	majority, _ := g.drawSubset(g.brokers, len(g.brokers)/2+1)
	return []Fault{{Kind: drawOne(g, Kill, Pause, PowerLoss), Nodes: majority, EndMilliseconds: g.drawBetween(2000, 6000)}}
}

func (g *generator) drawStorageOutage() []Fault {
	nodes := []string{record.Storage}
	return []Fault{{Kind: drawOne(g, Kill, Pause), Nodes: nodes, EndMilliseconds: g.drawBetween(5000, 35_000)}}
}

func (g *generator) drawTotalOutage() []Fault {
	return []Fault{{Kind: drawOne(g, Kill, PowerLoss, PowerLoss), Nodes: slices.Concat(g.producers, g.brokers, g.gateways, g.verifiers), EndMilliseconds: g.drawBetween(1000, 4000)}}
}

func (g *generator) drawRandomFault() []Fault {
	fault := Fault{Kind: drawOne(g, g.Kinds...), EndMilliseconds: g.drawBetween(300, drawOne[int64](g, 2000, 6000, 14000))}
	switch {
	case fault.Kind == Freeze:
		fault.Nodes, fault.Peers = drawOne(g, g.drawNodes(g.gateways), g.gateways), slices.Concat(g.producers, g.brokers)
	case fault.Kind.IsLinkFault():
		first, others := g.drawMinority()
		sides := drawOne(g,
			[2][]string{first, others}, [2][]string{first, others[:1]}, [2][]string{first, slices.Concat(others, g.gateways)},
			[2][]string{g.drawNodes(g.gateways), g.producers}, [2][]string{g.drawNodes(g.gateways), g.brokers}, [2][]string{g.gateways, g.drawNodes(g.brokers)})
		direction := g.random.IntN(2)
		fault.Nodes, fault.Peers = sides[direction], sides[1-direction]
	case fault.Kind == CorruptDisk:
		fault.Nodes = []string{drawOne(g, g.brokers...)}
	case fault.Kind.IsDiskLoss():
		fault.Nodes = []string{drawOne(g, drawOne(g, g.brokers, g.gateways)...)}
	default:
		roles := [][]string{g.producers, g.producers, g.brokers, g.gateways}
		if len(g.verifiers) > 0 {
			roles = append(roles, g.verifiers)
		}
		fault.Nodes = g.drawNodes(drawOne(g, roles...))
	}
	switch fault.Kind {
	case Delay:
		fault.Value = drawOne(g, 25, 100, 240, 900)
	case Loss:
		fault.Value = drawOne(g, 1, 5, 30)
	case SlowDisk:
		fault.Value = drawOne(g, 20, 100)
	case CPUStarvation:
		fault.Value = 32
	case ClockStep:
		fault.Value = drawOne(g, -3600, -2, 2, 3600)
	}
	return []Fault{fault}
}
