package cli

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestListOfOutagesStartsAgainAfterAChangeOfTheModel(t *testing.T) {
	for _, changeCount := range []int{0, 1, maxListRestartCount, maxListRestartCount + 1} {
		remainingCount := changeCount
		list, pageCount, err := readOutagePages(func(token string) (*fenmarkv1.ListOutagesResponse, error) {
			page := &fenmarkv1.ListOutagesResponse{LateralIncidents: []*fenmarkv1.LateralIncident{{}}}
			if token == "third" && remainingCount > 0 {
				remainingCount--
				return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("another model"))
			}
			page.NextPageToken = map[string]string{"": "second", "second": "third"}[token]
			return page, nil
		}, "")
		if expectsError := changeCount > maxListRestartCount; (err != nil) != expectsError {
			t.Errorf("with %d changes the error is %v", changeCount, err)
		} else if !expectsError && (pageCount != 3 || len(list.LateralIncidents) != 3) {
			t.Errorf("with %d changes, %d pages have %d rows, expected 3 and 3",
				changeCount, pageCount, len(list.LateralIncidents))
		}
	}
}
