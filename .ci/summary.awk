# Prints the causes in the log of a failed stage: each failed test with its assertions, and the warnings and errors of
# its nodes. For a log without a Go test's failure, it prints the last lines.
BEGIN {
	max_line_bytes = 240
	max_block_lines = 14
	max_test_lines = 45
	tail_line_count = 30
}

function print_line() {
	print substr($0, 1, max_line_bytes)
	test_line_count++
}

{ tail[NR % tail_line_count] = $0 }

/^ *--- FAIL: |^FAIL\t/ {
	has_go_failure = 1
	block_line_count = test_line_count = 0
	print_line()
	next
}

# A message of a test ends the block of the previous one.
/^ +[a-z_0-9]+\.go:[0-9]+: / { block_line_count = 0 }

/Error Trace:|^panic: |^fatal error: |WARNING: DATA RACE/ { block_line_count = max_block_lines }

/: warnings and errors of all logs:$/ {
	block_line_count = max_block_lines
	test_line_count = 0
}

test_line_count < max_test_lines && (block_line_count-- > 0 || /\.go:[0-9]+(:[0-9]+)?: [^ ]/ && !/: end of .*\.log/) {
	print_line()
}

END {
	if (has_go_failure) exit
	for (row = NR - tail_line_count + 1; row <= NR; row++) {
		if (row > 0) print substr(tail[row % tail_line_count], 1, max_line_bytes)
	}
}
