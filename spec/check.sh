#!/usr/bin/env bash
# Checks each model exhaustively, and requires a counterexample for each removed
# safeguard. Needs spin and a C compiler.
set -euo pipefail

model_directory="$(cd "$(dirname "$0")" && pwd)"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
export model_directory work_directory

# Each line gives the model, the macro to define, the property that must then fail, and how many commands or replicas that takes.
counterexamples="
close WITHOUT_LOG_BEFORE_ACT RATING 2
close WITHOUT_LOG_BEFORE_ACT MAJORITY 2
close WITHOUT_FENCING FENCING 2
close WITHOUT_ISOLATION_READ_BACK FAULT 2
close WITHOUT_BOOT_ID FENCING 2
close WITHOUT_EXPIRY RATING 2
close WITHOUT_EXPIRY_IN_SWITCH MAJORITY 2
close WITHOUT_FIXED_DEADLINE MAJORITY 2
close WITHOUT_DOUBT_AFTER_TIMEOUT RATING 2
close WITHOUT_DOUBT_AFTER_FAILOVER RATING 2
close WITHOUT_IDLE_MECHANISM RATING 2
close WITHOUT_TRAVEL_MARGIN RATING 2
close WITHOUT_READING_ORDER RATING 2
close WITHOUT_RESERVATION RATING 2
close WITHOUT_OPEN_READ_BACK RATING 3
close WITHOUT_SERIAL_ADMISSION RATING 2
close WITHOUT_OWN_TERM_ENTRY RATING 2
close ALL_SAFEGUARDS REACHABILITY 2
wait ALL_SAFEGUARDS ALL 2
wait WITHOUT_SUPPLY_SIDE DIRECTION 1
wait WITHOUT_EXPIRY_WHILE_WAITING MAJORITY 1
wait WITHOUT_EXPIRY_WHILE_WAITING DOUBT 1
wait WITHOUT_MOVING_WHILE_WAITING DOUBT 1
wait WITHOUT_CANCELLATION_READ_BACK DOUBT 1
wait WITHOUT_CANCELLATION_FENCE DOUBT 1
wait WITHOUT_STAMP_LOWER_BOUND MAJORITY 1
wait ALL_SAFEGUARDS REACHABILITY 2
dead ALL_SAFEGUARDS ALL 4
dead WITHOUT_RESERVATION SUPPLY 2
dead WITHOUT_DEAD_CLOSE_WAIT SUPPLY 2
dead WITHOUT_TRAVEL_MARGIN SUPPLY 2
dead WITHOUT_JOINT_RESERVATION SUPPLY 3
dead WITHOUT_FAR_JOINT_WAIT SUPPLY 3
dead ALL_SAFEGUARDS REACHABILITY 3
reclose ALL_SAFEGUARDS ALL 4
reclose WITHOUT_BLOCK TAG 2
reclose WITHOUT_BLOCK_COMMAND TAG 2
reclose WITHOUT_FENCING TAG 3
reclose WITHOUT_SEQUENCE_DOUBT LOOP 2
reclose WITHOUT_OPEN_IN_SEQUENCE OPEN 2
reclose ALL_SAFEGUARDS REACHABILITY 3
secure ALL_SAFEGUARDS ALL 3
secure WITHOUT_WITNESSES DURABILITY 3
secure WITHOUT_SECOND_WITNESS DURABILITY 3
secure WITHOUT_FRESH_WITNESSES DURABILITY 3
secure WITHOUT_CONFIRMING_ROUND DURABILITY 3
secure WITHOUT_FLOOR DURABILITY 3
secure ALL_SAFEGUARDS REACHABILITY 3
secure ALL_SAFEGUARDS RECOVERABILITY 3
secure ALL_SAFEGUARDS ALL 5
secure WITHOUT_INCARNATIONS DURABILITY 5
secure ALL_SAFEGUARDS REACHABILITY 5
witness ALL_SAFEGUARDS ALL 1
witness WITHOUT_COMPARISON DURABILITY 1
witness WITHOUT_COMPARISON_OF_EVERY_TERM DURABILITY 1
witness WITHOUT_TERM_AS_VERSION DURABILITY 1
witness ALL_SAFEGUARDS REACHABILITY 1
group ALL_SAFEGUARDS ALL 13
group ALL_SAFEGUARDS ALL 31
group ALL_SAFEGUARDS ALL 33
group ALL_SAFEGUARDS ALL 35
group WITHOUT_JOINT_QUORUM DURABILITY 31
group WITHOUT_WITNESSED_CHANGE DURABILITY 13
group WITHOUT_REPORTED_MEMBERSHIP DURABILITY 13
group WITHOUT_LEARNER_REPORTS DURABILITY 13
group ALL_SAFEGUARDS REACHABILITY 33"

# check_variant MODEL MACRO PROPERTY COUNT: with the property ALL, no error is expected.
check_variant() {
	local model="$model_directory/$1.pml" macro="$2" property="$3" directory="$work_directory/$1-$2-$3-$4"
	local defines=("-D$macro" "-DCOMMAND_COUNT=$4" "-DREPLICA_COUNT=$4" "-DCHANGE=$4")
	local optimization=-O2 hash_bits=25 expected='errors: 0' verdict=holds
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
		echo "FAIL $1 $macro: expected that $property $verdict"
		tail -n 30 output
		return 1
	fi
	echo "ok   $1 $macro: $property $verdict ($(awk '/states, stored/ { print $1 }' output) states)"
}
export -f check_variant

echo "close ALL_SAFEGUARDS ALL 3 $counterexamples" | xargs -n 4 -P "${JOB_COUNT:-4}" bash -c 'check_variant "$@"' check_variant
