package faults

import "github.com/zamora-pay/zanzibar/internal/tools/bench/benchtest"

var runScript = benchtest.RunScript
