package console

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestFilterMatchesNumbersWhole(t *testing.T) {
	event := &fenmarkv1.Event{Text: "Alice placed do-not-energize tag 130 on segment f1-b19 (bus x)", Reason: "crew 3"}
	for filter, expected := range map[string]bool{
		"": true, "TAG  130": true, "ali 3": true, "f1": true, "f1-b19 tag": true, "(bus": true,
		"tag 3": false, "tag 13": false, "30": false, "f1-b1": false, "f1.b19": false, "\xff": false,
	} {
		if actual := parseEventFilter(filter).matchesEvent(event); actual != expected {
			t.Errorf("the filter %q gives %t, expected %t", filter, actual, expected)
		}
	}
}
