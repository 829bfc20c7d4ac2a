#!/usr/bin/env bash
# Records RELEASE/fixture.tar.gz: what a release stores when it is stopped in a storm.
# Usage: record.sh RELEASE BINARY_DIRECTORY   (the programs of that release)
# The keys in the archive are made here, for a cluster on loopback, and protect nothing.
#
# Each feeder X of a to i is X-breaker, X1, X-1, X2, X-2, X3, and a tie X-tie from feeder z.
#   a     a located fault in a2; a3 is restored                    (in the snapshot)
#   b, c  a fault in X2, and one in X3 that failed a line test     (b in the snapshot, c in the log)
#   d     an operator opened d-2, which holds d3                   (in the snapshot)
#   e     e3 is dead under a tag, and e-1 must not be operated     (one tag in each)
#   f     advisory, with a fault in f2 and a proposed plan
#   g     a fault in g2, with closes under way in the backup
#   h     disabled
#   i     a fault in i2, with closes under way at the stop
# Feeders j to l have the same trunk, and a fuse X-fuse from X2 to X4. The first two releases' fixtures lack them.
#   j     a fault in j4 blew the fuse, and nothing tells it from the fuse to j5      (in the snapshot)
#   k     a fault in k4 blew the fuse, and a crew has marked it open                 (in the log)
#   l     a fault in l4 blew the fuse, and l-3, from l4 to l5, senses that           (in the log)
set -euo pipefail
archive=$(cd "$(dirname "$0")/$1" && pwd)/fixture.tar.gz
PATH=$(cd "$2" && pwd):$PATH
scratch=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$scratch"' EXIT
cd "$scratch"
export FENMARK_CLUSTER=up/cluster FENMARK_PROFILE=up/cluster/profiles/admin.json

jq -n '("abcdefghijkl" / "") as $feeders | ("jkl" / "") as $fused | {
	format: "fenmark-network/1", name: "upgrade",
	sources: [("west", "east") | {id: ., bus: "\(.)-bus", kv: 12.47, voltage_pu: 1.03}],
	feeders: [($feeders[], "z") | {id: ., breaker: "\(.)-breaker", rating_kva: 10000}],
	buses: [{id: "west-bus"}, {id: "east-bus"},
		("z1", $feeders[] + ("1", "2", "3"), $fused[] + "4", "j5", "l5" | {id: ., kw: 300, customers: 75})],
	switches: [{id: "z-breaker", kind: "breaker", from: "east-bus", to: "z1"}, ($feeders[] |
		{id: "\(.)-breaker", kind: "breaker", from: "west-bus", to: "\(.)1"},
		{id: "\(.)-1", from: "\(.)1", to: "\(.)2"}, {id: "\(.)-2", from: "\(.)2", to: "\(.)3"},
		{id: "\(.)-tie", from: "z1", to: "\(.)3", normally_open: true}),
		($fused[] | {id: "\(.)-fuse", kind: "recloser", remote: false, from: "\(.)2", to: "\(.)4"}),
		{id: "j-other", kind: "recloser", remote: false, from: "j2", to: "j5"}, {id: "l-3", from: "l4", to: "l5"}]}' >network.json

start_utility() {
	: >up.log
	fenmark up --network network.json --dir up >up.log &
	utility=$!
	until grep -q Ctrl-C up.log; do sleep 0.1; done
	console=$(sed -n 's|^console: \(.*\)/#.*|\1|p' up.log)
	token=$(jq -r .token "$FENMARK_PROFILE")
}

stop_utility() {
	kill "$utility"
	wait "$utility"
}

# inject_fault BUS [DELAY_S]
inject_fault() {
	curl --silent --fail --header "Authorization: Bearer $token" \
		--json "{\"at_s\": ${2:-0}, \"type\": \"fault\", \"bus\": \"$1\"}" "$console/simulator/events"
}

start_utility
fenmark admin token add ana --role operator
inject_fault a2
inject_fault b2 0.1
inject_fault b3 0.25
fenmark switches open d-2 --reason "load shedding"
fenmark switches open e-2
sleep 5
fenmark tags place --bus e3 --reason "crew 7 on the line" --profile up/cluster/profiles/ana.json
fenmark outages release-hold e3
fenmark mode disabled --feeder h
inject_fault j4
sleep 10
# A restore is the shortest way to a log that begins with a snapshot.
fenmark admin backup -o early.backup
stop_utility
rm -r up/cluster/replica-?
fenmark admin restore early.backup

start_utility
fenmark closing resume
fenmark admin model export -o next.json
jq '(.buses[] | select(.id == "h3")).customers = 80' next.json >changed.json
fenmark admin model apply changed.json --reason "work order 4711"
fenmark forecast 0s=0.8
fenmark mode advisory --feeder f
fenmark tags place --switch e-1 --reason "cracked insulator"
fenmark switches mark h-1 indicator-bad
sleep 4
inject_fault c2 0.1
inject_fault c3 0.25
inject_fault f2
sleep 5
inject_fault k4
inject_fault l4
sleep 10
fenmark switches mark k-fuse open
sleep 35 # Four faults in 30 s would make the feeders open into sections.
inject_fault g2
sleep 0.45
fenmark admin backup -o storm.backup
sleep 3
fenmark outages
fenmark plans
fenmark history --json --limit 10000 >history.json
inject_fault i2
sleep 0.55
stop_utility

cat up/trace-local.jsonl
rm -r up/logs up/trace-local.jsonl
tar --owner=0 --group=0 --sort=name -c network.json changed.json history.json storm.backup storm.backup.history up | gzip -9 >"$archive"
