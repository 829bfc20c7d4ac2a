package demo_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/demo"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestScriptShowsARecloseAFuseAndALostSubstation(t *testing.T) {
	model, script, err := demo.Build(2 * time.Minute)
	clustertest.Check(t, err)
	result, err := virtual.Run(t.Context(), model, script, virtual.Options{Seed: 1})
	clustertest.Check(t, err)
	narrator, sentences := demo.NewNarrator(model, script), []string{}
	for _, record := range result.Records {
		var event *scenario.Event
		if record.Type == trace.TypeFailureStart || record.Type == trace.TypeFailureEnd {
			event = &script.Events[record.Event]
		}
		if sentence := narrator.DescribeRecord(record, event); sentence != "" {
			sentences = append(sentences, sentence)
		}
	}
	story := strings.Join(sentences, "\n")
	for _, pattern := range []string{
		`f8-cb recloses by itself: \d+ customers have supply again`,
		`f11-fuse blows: 30 customers lose supply`,
		`(?s)LOSS of source t5.*f8-cb opens.*tie\d closes[^\n]*have supply again.*t5 of substation sub3 returns`,
	} {
		if !regexp.MustCompile(pattern).MatchString(story) {
			t.Errorf("the story does not match %s:\n%s", pattern, story)
		}
	}
	for _, violation := range audit.Check(model, script, result.Records).Violations {
		t.Errorf("violation: %+v", violation)
	}
}
