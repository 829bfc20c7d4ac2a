# Automation closed a switch that a lost operator's command had opened

Found by a tester (a model) on real processes. An operator opened a switch and tagged the dead segment, and a takeover lost both entries.
Half a second after the resume, automation closed the switch: its event named a command, and only the log knew that a person had asked for it.

An open by a command that the log lacks now counts as an operator's. The switch is held, and the origin of the outage holds the segments.
A lost plan's opens cannot be told apart, so they are held too. One that follows a trip began no outage, so the load beyond it is still restored through ties.

Holding every lost open failed one of the 46 regression cases with an old or empty disk: in `lost-open-awaits-events`, 1,538 kW stayed dead behind a dead switch
that a lost plan had opened. One old disk loses no acknowledged write, so the open of a dead switch is held only after a restore or a takeover.
The tests are in `internal/supervisor/execute/lostopens_test.go`.
