package commitment

// Pipeline gives the results of a Builder.
type Pipeline struct{ *Builder }

// NewPipeline returns a Pipeline at the start of a block whose parent has no accounts.
func NewPipeline() *Pipeline { return &Pipeline{NewBuilder()} }

// Close ends the pipeline.
func (p *Pipeline) Close() { p.Builder = nil }
