package cli

import (
	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// maxListRestartCount bounds how often readOutagePages starts again.
const maxListRestartCount = 5

// readOutagePages joins the pages from firstToken on. A change of the model voids the tokens, so it then starts again.
func readOutagePages(
	readPage func(token string) (*fenmarkv1.ListOutagesResponse, error), firstToken string,
) (list *fenmarkv1.ListOutagesResponse, pageCount int, err error) {
	for range maxListRestartCount + 1 {
		if list, err = readPage(firstToken); err != nil {
			return nil, 0, err
		}
		for pageCount = 1; err == nil && list.NextPageToken != ""; pageCount++ {
			var page *fenmarkv1.ListOutagesResponse
			if page, err = readPage(list.NextPageToken); err == nil {
				list.Segments = append(list.Segments, page.Segments...)
				list.LateralIncidents = append(list.LateralIncidents, page.LateralIncidents...)
				list.NextPageToken = page.NextPageToken
			}
		}
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			break
		}
	}
	return list, pageCount, err
}
