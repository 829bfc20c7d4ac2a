package bench

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
)

// commandKey identifies a command.
type commandKey struct {
	switchID string
	epoch    uint64
}

// commandTiming is what the leaders logged about a command. Times are seconds from time 0.
type commandTiming struct {
	isReleased, isSent bool
	queueS, planS      float64
	releasedT, sentT   float64
}

// CommandLog collects the leaders' timing records. The zero value is empty.
type CommandLog struct {
	commands map[commandKey]commandTiming
	// electionTimes and slowTurns, which are the leaders' only, come from runs on real processes.
	electionTimes []float64
	slowTurns     []interval
}

func (c *CommandLog) addRecord(message string, key commandKey, t, planS float64, queueUS int64) {
	if c.commands == nil {
		c.commands = map[commandKey]commandTiming{}
	}
	switch timing := c.commands[key]; {
	case message == release.MessageCommandReleased:
		timing.isReleased, timing.releasedT, timing.planS, timing.queueS = true, t, planS, float64(queueUS)/1e6
		c.commands[key] = timing
	case message == contact.MessageCommandSent && (!timing.isSent || t < timing.sentT):
		timing.isSent, timing.sentT = true, t
		c.commands[key] = timing
	}
}

var simulatedRecord = regexp.MustCompile(`^t=([0-9.]+)s level=INFO msg="(command \w+)" node=\d+ switch=("(?:[^"\\]|\\.)*"|\S+) epoch=(\d+)(?:.* queue_us=(\d+))?`)

// Write takes one record of a simulation's log, in which deciding takes no time.
func (c *CommandLog) Write(line []byte) (int, error) {
	if match := simulatedRecord.FindSubmatch(line); match != nil {
		// The pattern has checked the numbers, and an absent queue_us is 0.
		t, _ := strconv.ParseFloat(string(match[1]), 64)
		epoch, _ := strconv.ParseUint(string(match[4]), 10, 64)
		queueUS, _ := strconv.ParseInt(string(match[5]), 10, 64)
		switchID, err := strconv.Unquote(string(match[3]))
		if err != nil {
			switchID = string(match[3])
		}
		c.addRecord(string(match[2]), commandKey{switchID, epoch}, t, 0, queueUS)
	}
	return len(line), nil
}

// replicaRecord holds the fields that the benchmark uses of a replica's JSON log.
type replicaRecord struct {
	Time      time.Time `json:"time"`
	Message   string    `json:"msg"`
	Replica   int       `json:"replica"`
	Leader    int       `json:"leader"`
	Switch    string    `json:"switch"`
	Epoch     uint64    `json:"epoch"`
	QueueUS   int64     `json:"queue_us"`
	StepStart time.Time `json:"step_start"`
	InputsMS  float64   `json:"inputs_ms"`
	FlushMS   float64   `json:"flush_ms"`
}

// readReplicaLogs adds the records in one host's output directory. It keeps the elections
// and the slow turns from time 0 to durationS only, since the shutdown can cause later ones.
func (c *CommandLog) readReplicaLogs(directory string, timeZeroUnixS, durationS float64) error {
	entries, err := os.ReadDir(filepath.Join(directory, "logs"))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, "logs", entry.Name()))
		if err != nil {
			return err
		}
		isLeader := false
		for line := range bytes.Lines(data) {
			var record replicaRecord
			if json.Unmarshal(line, &record) != nil {
				continue // A kill can truncate a line.
			}
			t := float64(record.Time.UnixMicro())/1e6 - timeZeroUnixS
			switch isInRun := t > 0 && t < durationS; record.Message {
			case "leader changed":
				if isLeader = record.Leader == record.Replica; isLeader && isInRun {
					c.electionTimes = append(c.electionTimes, t)
				}
			case "slow turn of the event loop":
				if isLeader && isInRun {
					c.slowTurns = append(c.slowTurns, interval{t - (record.InputsMS+record.FlushMS)/1000, t})
				}
			}
			c.addRecord(record.Message, commandKey{record.Switch, record.Epoch}, t, record.Time.Sub(record.StepStart).Seconds(), record.QueueUS)
		}
	}
	return nil
}
