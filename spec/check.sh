#!/usr/bin/env bash
# Checks close.pml exhaustively, and requires a counterexample for each removed
# safeguard. Needs spin and a C compiler.
set -euo pipefail

model="$(cd "$(dirname "$0")" && pwd)/close.pml"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
export model work_directory

# Each line gives the macro to define, the property that must then fail, and how many commands that takes.
counterexamples="
WITHOUT_LOG_BEFORE_ACT RATING 2
WITHOUT_LOG_BEFORE_ACT MAJORITY 2
WITHOUT_FENCING FENCING 2
WITHOUT_ISOLATION_READ_BACK FAULT 2
WITHOUT_BOOT_ID FENCING 2
WITHOUT_EXPIRY RATING 2
WITHOUT_EXPIRY_IN_SWITCH MAJORITY 2
WITHOUT_FIXED_DEADLINE MAJORITY 2
WITHOUT_DOUBT_AFTER_TIMEOUT RATING 2
WITHOUT_DOUBT_AFTER_FAILOVER RATING 2
WITHOUT_IDLE_MECHANISM RATING 2
WITHOUT_TRAVEL_MARGIN RATING 2
WITHOUT_READING_ORDER RATING 2
WITHOUT_RESERVATION RATING 2
WITHOUT_OPEN_READ_BACK RATING 3
WITHOUT_SERIAL_ADMISSION RATING 2
WITHOUT_OWN_TERM_ENTRY RATING 2
ALL_SAFEGUARDS REACHABILITY 2"

# check_variant MACRO PROPERTY COMMAND_COUNT: with the property ALL, no error is expected.
check_variant() {
	local macro="$1" property="$2" directory="$work_directory/$1-$2"
	local defines=("-D$macro" "-DCOMMAND_COUNT=$3") optimization=-O2 hash_bits=25 expected='errors: 0' verdict=holds
	if [[ "$property" != ALL ]]; then
		defines+=("-DONLY=$property")
		optimization=-O1 hash_bits=22 expected='assertion violated' verdict='has a counterexample'
	fi
	mkdir "$directory"
	cd "$directory"
	# Spin allocates without bound on a recursive inline expansion.
	(ulimit -v 1000000 && spin "${defines[@]}" -a "$model") >output 2>&1 &&
		"${CC:-cc}" "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c >output 2>&1 &&
		./pan "-w$hash_bits" >output 2>&1
	if ! grep -q "^pan:1: $expected\|^State-vector.*$expected" output ||
		{ [[ "$property" == ALL ]] && grep -q 'Search not completed\|search depth too small\|MEMLIM' output; }; then
		echo "FAIL $macro: expected that $property $verdict"
		tail -n 30 output
		return 1
	fi
	echo "ok   $macro: $property $verdict ($(awk '/states, stored/ { print $1 }' output) states)"
}
export -f check_variant

echo "ALL_SAFEGUARDS ALL 3 $counterexamples" | xargs -n 3 -P "${JOB_COUNT:-4}" bash -c 'check_variant "$@"' check_variant
