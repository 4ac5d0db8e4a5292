# shellcheck shell=bash
# Bash functions for docs/deployment.md and docs/operations.md. Source this file in the directory that holds
# zanzibar, cluster/ and nodes.txt, whose lines are NAME HOST. They need the defaults of `service`.

# get_host NAME
get_host() {
	awk -v name="$1" '$1 == name { print $2; found = 1 } END { exit !found }' nodes.txt || { echo "$1 is not in nodes.txt" >&2; return 1; }
}

# get_port NAME FIELD DEFAULT prints the port of a field such as metrics_listen in the workstation's node.toml.
get_port() {
	local port
	port=$(sed -nE "s/^[^#]*\\b$2[\"']?[[:space:]]*=[[:space:]]*[\"']+[^\"']*:([0-9]+)[\"'].*/\\1/p" "cluster/nodes/$1/node.toml" 2>/dev/null)
	echo "${port:-$3}"
}

# get_url NAME PORT
get_url() {
	local host
	host=$(get_host "$1") || return
	[[ $host != *:* ]] || host=[$host]
	echo "http://$host:$2"
}

# get_metrics_url NAME
get_metrics_url() { get_url "$1" "$(get_port "$1" metrics_listen 7601)"; }

# list_nodes [ROLE]
list_nodes() { awk -v role="${1-}" 'role == "" || index($1, role) == 1 { print $1 }' nodes.txt; }

# list_urls ROLE prints the URLs of the public API, separated by commas.
list_urls() {
	local name
	for name in $(list_nodes "$1"); do get_url "$name" "$(get_port "$name" rpc_listen 8545)"; done | paste -sd,
}

# run_on_node NAME COMMAND
# shellcheck disable=SC2029 # COMMAND is meant for the remote shell.
run_on_node() {
	local host
	host=$(get_host "$1") && ssh "$host" "$2"
}

# fetch_readiness NAME URL prints ok, or why the node at the metrics port URL is not ready or not NAME.
fetch_readiness() {
	local answer
	answer=$(curl -sS --max-time 2 "$2/readyz" 2>&1)
	if [[ $answer == ok && $(curl -s --max-time 2 "$2/status/node") =~ ^\{\"name\":\"([^\"]*) && ${BASH_REMATCH[1]} != "$1" ]]; then
		answer="$2 answers as ${BASH_REMATCH[1]}"
	fi
	echo "$answer"
}

# wait_until_ready NAME [TIMEOUT_SECONDS] prints the reason every 15 s, and fails, if the node is not ready in time.
wait_until_ready() {
	local url answer timeout_seconds=${2-600}
	local deadline=$((SECONDS + timeout_seconds)) report_time=$((SECONDS + 15))
	url=$(get_metrics_url "$1") || return
	until answer=$(fetch_readiness "$1" "$url") && [[ $answer == ok ]]; do
		if ((SECONDS >= deadline)); then
			echo "$1 is not ready after $timeout_seconds s: $answer" >&2
			return 1
		elif ((SECONDS >= report_time)); then
			echo "waiting for $1, whose log is in journalctl -u zanzibar-$1: $answer" >&2
			report_time=$((SECONDS + 15))
		fi
		sleep 1
	done
	echo "$1 is ready"
}

# wait_for_history NAME waits until a producer is ready and holds all the blocks that it retains, their proofs, and the pruned index.
wait_for_history() {
	local url block_count
	url=$(get_metrics_url "$1") && wait_until_ready "$1" || return
	while block_count=$(curl -fsS --max-time 2 "$url/metrics" | awk '$1 == "zanzibar_producer_missing_blocks" { printf "%d", $2 }'); [[ $block_count != 0 ]]; do
		[[ $block_count ]] || { echo "$1 does not report zanzibar_producer_missing_blocks" >&2; return 1; }
		echo "$1 lacks $block_count blocks"
		sleep 5
	done
}

# format_receive_command SOURCE TARGET prints a remote command that stores its input, the local file SOURCE, as TARGET.
# The input of a broken connection just ends, so the command compares the length and the checksum.
format_receive_command() {
	local checksum
	checksum=$(cksum <"$1") && echo "cat > $2 && cksum < $2 | grep -qx \"$checksum\""
}

# copy_program NAME puts the program beside the installed one, and fails unless it runs there. It sets is_program_new
# unless the two are equal. An equal one is only linked, which needs no free space.
copy_program() {
	local receive checksum output unit=cluster/nodes/$1/zanzibar-$1.service
	local installed=/usr/local/bin/zanzibar staged=/usr/local/bin/zanzibar-$1.new
	if [[ -e $unit && $(grep -cEx "User=zanzibar|ExecStart=$installed \w+ --config /var/lib/zanzibar/$1/node.toml.*" "$unit") != 2 ]]; then
		echo "$unit has another user, program or directory than the defaults, which these functions need" >&2
		return 1
	fi
	receive=$(format_receive_command zanzibar zanzibar.new) && checksum=$(sha256sum <zanzibar) &&
		output=$(run_on_node "$1" "sudo rm -f $staged &&
			if [ -e $installed ] && sha256sum < $installed | grep -qx '$checksum'; then sudo ln $installed $staged && echo equal
			else $receive && sudo install zanzibar.new $staged && rm zanzibar.new; fi &&
			$staged --version | grep -q zanzibar" <zanzibar) || return
	[[ $output == *equal ]] || is_program_new=1
}

# check_staged_configuration NAME fails unless the staged program, on the node's machine, accepts the workstation's
# node.toml and token keys. They join links to the installed bundle in memory, so this changes nothing on the disk.
# A release without check-configuration loads a configuration before it refuses the command of another role.
check_staged_configuration() {
	local files=(node.toml) staged=/usr/local/bin/zanzibar-$1.new other_role=broker
	[[ ! -e cluster/nodes/$1/token-keys.pem ]] || files+=(token-keys.pem)
	[[ $1 != broker-* ]] || other_role=gateway
	tar -ch -C "cluster/nodes/$1" "${files[@]}" | run_on_node "$1" "sudo -u zanzibar sh -c '
		set -e; umask 077; directory=\$(mktemp -d -p /dev/shm); trap \"rm -r \$directory\" EXIT
		ln -sr /var/lib/zanzibar/* \$directory; directory=\$directory/$1; rm \$directory; mkdir \$directory
		ln -sr /var/lib/zanzibar/$1/* \$directory; (cd \$directory && rm -f ${files[*]} && tar -x)
		if $staged --help | grep -q check-configuration; then $staged check-configuration --config \$directory/node.toml > /dev/null
		else ! $staged $other_role --config \$directory/node.toml 2>&1 | grep -v \"configures $1; run it with\" >&2; fi'" ||
		{ echo "$1 would not start with cluster/nodes/$1/node.toml" >&2; return 1; }
}

# stage_program NAME copies the program, and fails unless it would start the node. It changes nothing that runs.
stage_program() { copy_program "$1" && check_staged_configuration "$1"; }

# install_staged_program NAME
install_staged_program() {
	local installed=/usr/local/bin/zanzibar staged=/usr/local/bin/zanzibar-$1.new
	run_on_node "$1" "if [ $staged -ef $installed ]; then sudo rm $staged; else sudo mv $staged $installed; fi" </dev/null
}

# install_program NAME refuses a program that cannot join the cluster if a node of that machine would restart with it.
install_program() {
	local is_program_new=
	copy_program "$1" || return
	if [[ $is_program_new ]] && run_on_node "$1" "systemctl is-active --quiet 'zanzibar-*'" </dev/null &>/dev/null; then
		./zanzibar check-upgrade --dir cluster >/dev/null || return
	fi
	install_staged_program "$1"
}

# overwrite_file NAME FILE is install_file for a full disk. It writes into the blocks that the installed file has.
overwrite_file() {
	local checksum
	checksum=$(cksum <"cluster/nodes/$1/$2") &&
		run_on_node "$1" "sudo -u zanzibar sh -c 'cd /var/lib/zanzibar/$1 && rm -f $2.new && text=\$(cat; echo .) &&
			printf %s \"\${text%.}\" | cksum | grep -qx \"$checksum\" && [ ${checksum#* } -le \$((\$(stat -c \"%b * %B\" $2))) ] &&
			printf %s \"\${text%.}\" | dd of=$2 conv=notrunc bs=1M iflag=fullblock status=none && truncate -s ${checksum#* } $2 && sync $2'" <"cluster/nodes/$1/$2" &&
		echo "$1 has no room for a second $2, so it is overwritten in place" >&2
}

# install_file NAME FILE replaces one file of an installed bundle with the workstation's copy.
install_file() {
	local receive
	receive=$(format_receive_command "cluster/nodes/$1/$2" "$2.new") || return
	run_on_node "$1" "sudo -u zanzibar sh -c 'umask 077 && cd /var/lib/zanzibar/$1 && $receive && sync $2.new && mv $2.new $2 && sync .'" <"cluster/nodes/$1/$2" ||
		{ [[ $? != 255 && $2 != *.key ]] && overwrite_file "$1" "$2"; }
}

# check_configuration NAME fails if the node would refuse the workstation's node.toml for lack of read_access.
check_configuration() {
	[[ $1 != gateway-* && $1 != producer-* ]] || grep -q '^ *read_access *=' "cluster/nodes/$1/node.toml" ||
		{ echo "$1 has no read_access; choose with: zanzibar init set-access private|public" >&2; return 1; }
}

# sync_topology copies the edits of cluster/topology.toml into the bundles, and fails if one would have no effect.
# An earlier program, to which upgrade_nodes goes back, lacks that command.
sync_topology() {
	[[ -e cluster/topology.toml && $(./zanzibar init --help 2>/dev/null) == *$'\n  sync '* ]] || return 0
	./zanzibar init sync --dir cluster
}

# update_reserve NAME keeps the file reserve in a producer's bundle: 512 MiB, or a quarter of a smaller disk. A retention
# deletes a block only after it has written that block's index, so on a full disk this deletes the reserve for it.
update_reserve() {
	local has_retention=false
	[[ $1 == producer-* ]] || return 0
	! grep -qsE '^[^#]*retention_blocks[^#]*[1-9]' "cluster/nodes/$1/node.toml" || has_retention=true
	run_on_node "$1" "sudo -u zanzibar sh -c 'cd /var/lib/zanzibar/$1 && set -- \$(df -m --output=size,avail . | tail -1) &&
		size=\$((\$1 < 2048 ? \$1 / 4 : 512)) &&
		if [ \$2 -le \$((size / 4)) ] && $has_retention; then rm -f reserve
		elif [ \$2 -gt \$((2 * size)) ] && [ ! -s reserve ]; then fallocate -l \${size}M reserve; fi'" </dev/null ||
		echo "$1 has no reserve, so a retention may not free its disk once that is full" >&2
}

# install_configuration NAME replaces node.toml and, before it, the token keys that it names.
install_configuration() {
	update_reserve "$1"
	{ [[ ! -e cluster/nodes/$1/token-keys.pem ]] || install_file "$1" token-keys.pem; } && install_file "$1" node.toml
}

# install_token_keys gives every gateway and producer its bundle's token-keys.pem, which it uses within a second.
# It continues after a failure, so that a removed key stops working wherever it can.
install_token_keys() {
	local name status=0
	for name in $(list_nodes gateway) $(list_nodes producer); do
		install_file "$name" token-keys.pem || { echo "$name: the installation failed" >&2; status=1; }
	done
	return $status
}

# install_node NAME copies the program, the bundle and the unit. It then deletes the workstation's copy of
# the first data directory, which says that the node has never voted and so must reach a machine only once.
install_node() {
	sync_topology && install_program "$1" &&
		tar -c -C cluster/nodes "$1" | run_on_node "$1" "set -e
			id zanzibar > /dev/null 2>&1 || sudo useradd --system --home-dir /var/lib/zanzibar --shell /usr/sbin/nologin zanzibar
			sudo install -d -m 755 /var/lib/zanzibar
			sudo tar -x -C /var/lib/zanzibar
			sudo chown -R zanzibar: /var/lib/zanzibar/$1
			sudo install -m 644 /var/lib/zanzibar/$1/zanzibar-$1.service /etc/systemd/system/
			sudo systemctl daemon-reload" &&
		rm -rf "cluster/nodes/$1/data" && update_reserve "$1"
}

# start_node NAME also enables the unit.
start_node() { run_on_node "$1" "sudo systemctl enable --now zanzibar-$1" </dev/null; }

# list_replicas prints the gateways that have a ledger.
list_replicas() {
	local name
	for name in $(list_nodes gateway); do
		grep -qs '^[[:space:]]*\[replicas\]' "cluster/nodes/$name/node.toml" || echo "$name"
	done
}

# is_blocked_by_disk NAME succeeds for a producer that reports that it cannot vote until it can write again.
is_blocked_by_disk() {
	[[ $1 == producer-* ]] &&
		[[ $(curl -s --max-time 2 "$(get_metrics_url "$1")/status/node") =~ \"impairment\":\"(its\ disk\ is\ full|it\ takes\ no\ entries) ]]
}

# check_other_nodes NAME fails if the cluster needs NAME: if without it no majority of the producers or of the brokers
# is ready, or no gateway with a ledger.
check_other_nodes() {
	local other role=${1%-*} members=() others=() required_count=1 ready_count=0
	! is_blocked_by_disk "$1" || return 0
	case $role in
	producer | broker)
		for other in $(list_nodes "$role"); do members+=("$other"); done
		required_count=$((${#members[@]} / 2 + 1))
		;;
	gateway) for other in $(list_replicas); do members+=("$other"); done ;;
	*) return 0 ;;
	esac
	for other in "${members[@]}"; do [[ $other == "$1" ]] || others+=("$other"); done
	# A cluster without a spare cannot avoid the pause, and a node that is not ready causes none. But a producer votes
	# long before it is ready.
	if [[ $role != producer ]]; then
		((${#others[@]} >= required_count)) && wait_until_ready "$1" 2 &>/dev/null || return 0
	fi
	for other in "${others[@]}"; do
		if wait_until_ready "$other" 10 >/dev/null; then ready_count=$((ready_count + 1)); fi
		((ready_count < required_count)) || return 0
	done
	echo "$1 is not restarted: only $ready_count of ${others[*]} are ready, expected $required_count" >&2
	return 1
}

# restart_staged_node NAME installs the staged program and the workstation's node.toml, and restarts the node.
# It does not wait until the node is ready.
restart_staged_node() {
	check_other_nodes "$1" && install_staged_program "$1" && install_configuration "$1" &&
		run_on_node "$1" "sudo systemctl restart zanzibar-$1" </dev/null
}

# restart_nodes NAME... gives each node the workstation's program and node.toml, and restarts it. It changes nothing
# unless the program accepts every node.toml and can join the cluster. It stops at the first failure, and before a node
# that check_other_nodes says the cluster needs.
restart_nodes() {
	local name is_program_new='' blocked=() others=()
	sync_topology || return
	for name in "$@"; do
		{ check_configuration "$name" && stage_program "$name"; } || { echo "no node was changed" >&2; return 1; }
	done
	if [[ $is_program_new ]]; then
		./zanzibar check-upgrade --dir cluster || { echo "./zanzibar is not the installed program; no node was changed" >&2; return 1; }
	fi
	for name in $(printf '%s\n' "$@" | awk '!seen[$0]++'); do
		if is_blocked_by_disk "$name"; then blocked+=("$name"); else others+=("$name"); fi
	done
	# Producers with full disks go first and together, because none is ready before a quorum has space.
	for name in "${blocked[@]}"; do restart_staged_node "$name" || return; done
	for name in "${blocked[@]}"; do wait_until_ready "$name" || return; done
	for name in "${others[@]}"; do restart_staged_node "$name" && wait_until_ready "$name" || return; done
}

# is_machine_off NAME succeeds if neither SSH nor the node's metrics port answers.
is_machine_off() {
	! run_on_node "$1" true </dev/null &>/dev/null && ! curl -s --max-time 2 "$(get_metrics_url "$1")/healthz" >/dev/null
}

# list_upgraded_nodes [ROLE] is list_nodes without the skipped_names of upgrade_nodes.
list_upgraded_nodes() {
	local name
	for name in $(list_nodes "${1-}"); do [[ " ${skipped_names-} " == *" $name "* ]] || echo "$name"; done
}

# run_systemctl ACTION ROLE applies ACTION to all nodes of a role at once. It fails if any did.
run_systemctl() {
	local name pid pids=() status=0
	for name in $(list_upgraded_nodes "$2"); do
		{ run_on_node "$name" "sudo systemctl $1 zanzibar-$name" </dev/null || { echo "$name: systemctl $1 failed" >&2; false; }; } &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || status=1; done
	return $status
}

# upgrade_nodes [--full-stop] gives every node the workstation's program and node.toml, one node at a time. It changes
# nothing unless the program accepts every node.toml on its machine and can join the cluster. It stops at the first
# failure, and is safe to repeat. It skips a gateway or verifier whose machine is off, and then fails at the end. With
# the earlier program it goes back, until the activation of a later protocol version is recorded.
upgrade_nodes() {
	local name is_program_new='' skipped_names=''
	[[ $# == 0 || $* == --full-stop ]] || { echo "usage: upgrade_nodes [--full-stop]" >&2; return 2; }
	sync_topology || return
	for name in $(list_nodes); do
		check_configuration "$name" || return
		stage_program "$name" && continue
		if [[ $name != gateway-* && $name != verifier-* ]] || ! is_machine_off "$name"; then
			echo "$name cannot run the new program; no node was changed" >&2
			return 1
		fi
		skipped_names+=" $name"
	done
	./zanzibar check-upgrade --dir cluster "$@" || { echo "no node was changed" >&2; return 1; }
	if [[ $# == 1 ]]; then restart_all_staged_nodes; else restart_staged_nodes_in_turn; fi || return
	[[ ! $skipped_names ]] || { echo "all nodes are upgraded except$skipped_names; run restart_nodes$skipped_names once the machine is on" >&2; return 1; }
}

# restart_staged_nodes_in_turn restarts the nodes one at a time, and waits for all of them after each role.
restart_staged_nodes_in_turn() {
	local name role ready=() unready=()
	for role in verifier gateway broker producer; do
		for name in $(list_upgraded_nodes "$role"); do
			if wait_until_ready "$name" 10 >/dev/null; then ready+=("$name"); else unready+=("$name"); fi
		done
	done
	[[ ${ready[*]} == *producer-* ]] || { echo "no producer answers /readyz; no node was changed" >&2; return 1; }
	# Nodes that are not ready, as after a failed upgrade, go first. They go together, because one may wait for another.
	for name in "${unready[@]}"; do restart_staged_node "$name" || return; done
	for name in "${unready[@]}"; do wait_until_ready "$name" || return; done
	for role in verifier gateway broker producer; do
		for name in "${ready[@]}"; do
			[[ $name != "$role"-* ]] || { restart_staged_node "$name" && wait_until_ready "$name"; } || return
		done
		# The program may fail some time after its start, and must then reach no further role.
		for name in $(list_upgraded_nodes); do wait_until_ready "$name" >/dev/null || return; done
	done
}

# restart_all_staged_nodes installs the staged programs, stops all nodes and starts them again. It continues after a
# failure, so that the chain is not left stopped.
restart_all_staged_nodes() {
	local name role interval_milliseconds status=0
	interval_milliseconds=$(grep -o '"blockIntervalMilliseconds": *[0-9]*' cluster/genesis.json) || { echo "cluster/genesis.json has no block interval" >&2; return 1; }
	for name in $(list_upgraded_nodes); do
		{ install_staged_program "$name" && install_configuration "$name"; } || { echo "$name: the installation failed" >&2; status=1; }
	done
	run_systemctl stop gateway || status=1
	# Without gateways nothing is preconfirmed. An earlier release stores the brokers' acks only once their block is final.
	sleep $(((3 * ${interval_milliseconds#*:} + 999) / 1000))
	for role in verifier producer broker; do run_systemctl stop "$role" || status=1; done
	for role in broker producer verifier gateway; do run_systemctl start "$role" || status=1; done
	for name in $(list_upgraded_nodes); do wait_until_ready "$name" || return; done
	return $status
}

# run_recover_step NAME ARGUMENTS runs a step of `zanzibar recover` on a node, with the evidence directory in its bundle.
run_recover_step() {
	run_on_node "$1" "sudo -u zanzibar /usr/local/bin/zanzibar recover $2 --config /var/lib/zanzibar/$1/node.toml /var/lib/zanzibar/$1/evidence" </dev/null
}

# fetch_evidence NAME merges a node's evidence into ./evidence. It takes no file that is named after another node, because
# a gateway must not speak for a broker, and snapshots and backups only from a producer.
fetch_evidence() {
	local name names file pattern="^$1\.[0-9a-f]+\.evidence\$"
	[[ $1 != producer-* ]] || pattern+='|^[0-9]+\.[0-9a-f]+\.snapshot$|^backup\.[0-9a-f]+\.evidence$'
	mkdir -p evidence && names=$(run_on_node "$1" "sudo -u zanzibar ls /var/lib/zanzibar/$1/evidence" </dev/null) || return
	# shellcheck disable=SC2013 # No name that matches the pattern has a space.
	for name in $(grep -E "$pattern" <<<"$names"); do
		file=evidence/$name
		[[ -e $file ]] || { run_on_node "$1" "sudo -u zanzibar cat /var/lib/zanzibar/$1/$file" </dev/null >"$file.tmp" && mv "$file.tmp" "$file"; } || return
	done
}

# collect_history collects the object storage, if there is one, through the first producer that can.
collect_history() {
	local name
	grep -qs '^history_url' cluster/nodes/producer-*/node.toml || return 0
	for name in $(list_nodes producer); do
		run_recover_step "$name" "collect --history" && fetch_evidence "$name" && return
	done
	echo "the object storage is not collected" >&2
	return 1
}

# collect_evidence LOST collects every node that it reaches, and then stops and fences the producers and the brokers.
# LOST lists the lost nodes, separated by commas. It continues after a failure: the plan refuses for a node that is missing.
collect_evidence() {
	local name status=0 lost=${1-}
	if (($(tr , '\n' <<<"$lost" | sort -u | grep -cFx "$(list_nodes producer)") * 2 <= $(list_nodes producer | wc -l))); then
		echo "expected a list with a majority of the producers, such as producer-0,producer-1" >&2
		return 1
	fi
	for name in $(list_nodes gateway) $(list_nodes broker) $(list_nodes producer); do
		{ run_recover_step "$name" collect && fetch_evidence "$name"; } || { echo "$name is not collected" >&2; status=1; }
	done
	for name in $(list_nodes producer) $(list_nodes broker); do
		{
			run_on_node "$name" "sudo systemctl stop zanzibar-$name" </dev/null &&
				run_recover_step "$name" "fence --lost $lost" && fetch_evidence "$name"
		} || { echo "$name is not fenced" >&2; status=1; }
	done
	collect_history || status=1
	return $status
}

# send_evidence NAME FILE... copies files of ./evidence to a node.
send_evidence() {
	tar -c -C evidence "${@:2}" |
		run_on_node "$1" "sudo -u zanzibar sh -c 'umask 077 && cd /var/lib/zanzibar/$1 && mkdir -p evidence && tar -x -C evidence'"
}

# apply_plan applies evidence/plan.json, and starts the producers and the brokers once every producer has it.
# A broker that it does not reach learns the plan from the others.
apply_plan() {
	local name suffix started=()
	[[ -e evidence/plan.json ]] || { echo "there is no evidence/plan.json: run zanzibar recover plan" >&2; return 1; }
	# A producer that has started refuses the plan, so a repeated run skips this once all have it.
	if ! cmp -s evidence/plan.json evidence/applied.json; then
		for name in $(list_nodes producer); do
			send_evidence "$name" . && run_recover_step "$name" apply || return
		done
		cp evidence/plan.json evidence/applied.json || return
	fi
	for name in $(list_nodes broker); do
		if send_evidence "$name" plan.json && run_recover_step "$name" apply; then started+=("$name"); else echo "$name did not take the plan, and is not started" >&2; fi
	done
	for name in "${started[@]}" $(list_nodes producer); do start_node "$name" || return; done
	# The next recovery must not take these files for its own.
	suffix=$(date +%s)
	for name in $(list_nodes); do
		run_on_node "$name" "sudo -u zanzibar sh -c 'cd /var/lib/zanzibar/$name && if [ -e evidence ]; then mv evidence evidence.$suffix; fi'" </dev/null
	done
	mv evidence "evidence.$suffix" || return
	for name in $(list_nodes producer); do wait_until_ready "$name" || return; done
}
