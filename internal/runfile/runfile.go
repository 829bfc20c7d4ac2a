// Package runfile names the files of a run's output directory. Its subpackages define the scenario and the trace.
package runfile

// The files of a run's output directory, besides trace.FileName.
const (
	NetworkFileName  = "network.json"
	ScenarioFileName = "scenario.json"
	SummaryFileName  = "summary.json"
)
