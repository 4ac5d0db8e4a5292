package main

const (
	limbCount = 6
	limbBits  = 43
	// maxLimb bounds the absolute value of every limb of every input and result.
	maxLimb = 9 << 40
)

// term is an input, by its one-letter name, times a small integer.
type term struct {
	coefficient int
	input       string
}

// product is coefficient * sum(left) * sum(right), or coefficient * sum(left)^2 if right is nil.
type product struct {
	coefficient int
	left, right []term
}

// formula is sum(products) + sum(addends), modulo the prime.
type formula struct {
	name, text string
	inputs     []string
	products   []product
	addends    []term
}

var (
	inputA = []term{{1, "a"}}
	inputB = []term{{1, "b"}}

	differenceBC = []term{{1, "b"}, {-1, "c"}}
)

// formulas are the steps of the point doubling and addition. A sum is part of the product beside it, because a
// reduction of its own would cost a fifth of a multiplication.
var formulas = []formula{
	{"Multiply", "a*b", []string{"a", "b"}, []product{{1, inputA, inputB}}, nil},
	{"MultiplySubtract", "a*b - c", []string{"a", "b", "c"}, []product{{1, inputA, inputB}}, []term{{-1, "c"}}},
	{"MultiplyTimesMinus2", "-2*a*b", []string{"a", "b"}, []product{{-2, inputA, inputB}}, nil},
	{"MultiplyDifference", "a*(b - c)", []string{"a", "b", "c"}, []product{{1, inputA, differenceBC}}, nil},
	{"NegateSum", "-a - b", []string{"a", "b"}, nil, []term{{-1, "a"}, {-1, "b"}}},
	{
		"ComputeAffineX", "a^2 - b - c", []string{"a", "b", "c"},
		[]product{{1, inputA, nil}}, []term{{-1, "b"}, {-1, "c"}},
	},
	{
		"ComputeAffineY", "a*(b - c) - d", []string{"a", "b", "c", "d"},
		[]product{{1, inputA, differenceBC}}, []term{{-1, "d"}},
	},
	{"Square", "a^2", []string{"a"}, []product{{1, inputA, nil}}, nil},
	{"SquareTimes2", "2*a^2", []string{"a"}, []product{{2, inputA, nil}}, nil},
	{"SquareTimes3", "3*a^2", []string{"a"}, []product{{3, inputA, nil}}, nil},
	{"ComputeDoubleX", "a^2 + 2*b", []string{"a", "b"}, []product{{1, inputA, nil}}, []term{{2, "b"}}},
	{
		"ComputeDoubleY", "a*(b + c) + 2*d^2", []string{"a", "b", "c", "d"},
		[]product{{1, inputA, []term{{1, "b"}, {1, "c"}}}, {2, []term{{1, "d"}}, nil}}, nil,
	},
	{
		"ComputeSumX", "a^2 - b - 2*c", []string{"a", "b", "c"},
		[]product{{1, inputA, nil}}, []term{{-1, "b"}, {-2, "c"}},
	},
	{
		"ComputeSumY", "a*(b - c) - d*e", []string{"a", "b", "c", "d", "e"},
		[]product{{1, inputA, differenceBC}, {-1, []term{{1, "d"}}, []term{{1, "e"}}}}, nil,
	},
}
