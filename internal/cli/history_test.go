package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestExportNamesTheGapsOfEveryPage(t *testing.T) {
	var gaps []*fenmarkv1.HistoryGap
	// Versions 10 to 19 are copied before their page is read, but 150 to 159 only after theirs.
	gaps = appendPageGaps(gaps, 0, &fenmarkv1.ListEventsResponse{NextBeforeVersion: 100, Gaps: []*fenmarkv1.HistoryGap{
		{FirstVersion: 10, LastVersion: 19}, {FirstVersion: 150, LastVersion: 159}, {FirstVersion: 170, LastVersion: 179},
	}})
	gaps = appendPageGaps(gaps, 100, &fenmarkv1.ListEventsResponse{Gaps: []*fenmarkv1.HistoryGap{{FirstVersion: 170, LastVersion: 179}}})
	var actual string
	for _, gap := range gaps {
		actual += fmt.Sprint(gap.FirstVersion, " ")
	}
	if expected := "150 170 "; actual != expected {
		t.Errorf("the gaps begin at %q, expected %q", actual, expected)
	}
}

func TestExportTimeoutAppliesToEachPage(t *testing.T) {
	const pageCount, pageDelay, timeout = 40, 100 * time.Millisecond, 3 * time.Second
	listEvents := func(_ context.Context, request *fenmarkv1.ListEventsRequest) (*fenmarkv1.ListEventsResponse, error) {
		time.Sleep(pageDelay)
		return &fenmarkv1.ListEventsResponse{Csv: "header\nevent\n", NextBeforeVersion: (request.BeforeVersion + pageCount - 1) % pageCount}, nil
	}
	directory := clustertest.Initialize(t, 1, "")
	replica := clustertest.Load(t, directory, 0)
	listener, err := net.Listen("tcp", replica.GetListenEndpoints().API)
	clustertest.Check(t, err)
	server := &httptest.Server{
		Listener: listener, EnableHTTP2: true, TLS: &tls.Config{Certificates: []tls.Certificate{*replica.Identity()}},
		Config: &http.Server{Handler: connect.NewUnaryHandlerSimple(fenmarkv1connect.ConsoleServiceListEventsProcedure, listEvents)},
	}
	server.StartTLS()
	t.Cleanup(server.Close)

	command := listHistoryCommand{
		remoteFlags: remoteFlags{Profile: directory.ProfilePath(cluster.AdminName), Timeout: timeout}, Output: filepath.Join(t.TempDir(), "events.csv"),
	}
	clustertest.Check(t, command.Run(t.Context(), &Console{Out: io.Discard, Err: io.Discard}))
	document, err := os.ReadFile(command.Output)
	clustertest.Check(t, err)
	if expected := "header\n" + strings.Repeat("event\n", pageCount); string(document) != expected {
		t.Errorf("the export is %q, expected %q", document, expected)
	}
}
