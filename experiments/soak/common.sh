# shellcheck shell=bash disable=SC2154
# Functions of the scripts beside this file. They need ZANZIBAR and devnet_directory.

apply_fault() {
	echo "$(date +%T) $*"
	"$ZANZIBAR" devnet fault --dir "$devnet_directory" "$@" >/dev/null
}

# wait_until runs its arguments until they succeed, for up to 5 minutes.
wait_until() {
	local deadline=$((SECONDS + 300))
	until "$@"; do
		((SECONDS < deadline)) || { echo "timed out: $*" >&2 && return 1; }
		sleep 0.05
	done
}

are_all_ready() {
	local url
	for url in $(jq -r '.nodes[].metricsUrl' "$devnet_directory/devnet.json"); do
		curl --silent --fail --output /dev/null "${url%/metrics}/readyz" || return
	done
}

start_nodes() {
	apply_fault start "$1"
	wait_until are_all_ready
	echo "$(date +%T) all nodes are ready"
}

require_equal() {
	[[ $1 == "$2" ]] || { echo "the state's digest is $1, expected $2" >&2 && return 1; }
}
