// Package panel is the browser's way into a simulated utility: a loopback
// server that passes the console and the API through to a running replica, and
// adds the simulator panel's endpoint.
package panel

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	maxEventBytes = 1 << 20
	// connectTimeout bounds the time lost to a paused replica.
	connectTimeout = time.Second
)

// Simulator is the running utility behind the panel.
type Simulator interface {
	InjectEvent(scenario.Event) error
	// RemoveFaults returns the buses of the faults that it removed from the segment of bus, or an error if it had none.
	RemoveFaults(bus string) ([]string, error)
	GetLeader() int
}

// Server is a running panel.
type Server struct {
	// URL opens the console with the administrator's token.
	URL string

	server    http.Server
	directory *cluster.Directory
	simulator Simulator
}

// Start serves on listener until Close.
func Start(listener net.Listener, directory *cluster.Directory, simulator Simulator) (*Server, error) {
	profile, err := client.LoadProfile(directory.ProfilePath(cluster.AdminName))
	if err != nil {
		return nil, err
	}
	s := &Server{
		URL:       fmt.Sprintf("http://%s/#token=%s", listener.Addr(), profile.Token),
		directory: directory, simulator: simulator,
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /simulator", s.requireOperator(s.serveStatus))
	routes.HandleFunc("POST /simulator/events", s.requireOperator(s.serveEvent))
	routes.HandleFunc("POST /simulator/repairs", s.requireOperator(s.serveRepair))
	routes.Handle("/", &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "https", "replica" },
		// A new connection for each request follows the leader as it changes.
		Transport:     &http.Transport{DialTLSContext: s.dialReplica, DisableKeepAlives: true},
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, "no replica answers: "+err.Error(), http.StatusServiceUnavailable)
		},
	})
	s.server.Handler, s.server.ReadHeaderTimeout = routes, 10*time.Second
	go func() { _ = s.server.Serve(listener) }() // returns at Close
	return s, nil
}

// Close stops the server.
func (s *Server) Close() { s.server.Close() }

// dialReplica connects to the leader or, failing that, to the next replica that answers.
// It reads the profile each time, since the certificate authority can be rotated.
func (s *Server) dialReplica(ctx context.Context, _, _ string) (connection net.Conn, err error) {
	profile, err := client.LoadProfile(s.directory.ProfilePath(cluster.AdminName))
	if err != nil {
		return nil, err
	}
	leader, roots := s.simulator.GetLeader(), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(profile.CACertificate))
	for offset := range profile.Replicas {
		index := (leader + offset) % len(profile.Replicas)
		dialer := tls.Dialer{
			NetDialer: &net.Dialer{Timeout: connectTimeout},
			Config:    &tls.Config{RootCAs: roots, ServerName: client.ServerName(index), MinVersion: tls.VersionTLS13},
		}
		if connection, err = dialer.DialContext(ctx, "tcp", profile.Replicas[index]); err == nil {
			break
		}
	}
	return connection, err
}

// requireOperator checks the token against the manifest as it is now on disk, so that a revocation applies.
func (s *Server) requireOperator(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		directory, err := cluster.Open(s.directory.Path)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		token, isKnown := directory.Manifest.FindToken(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		switch {
		case !isKnown:
			http.Error(w, "the bearer token is missing or unknown", http.StatusUnauthorized)
		case cluster.Roles[token.Role] < fenmarkv1.Role_ROLE_OPERATOR:
			http.Error(w, "the token's role is "+token.Role+", expected operator or administrator", http.StatusForbidden)
		default:
			next(w, r)
		}
	}
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has gone
}

func readJSON(w http.ResponseWriter, r *http.Request, name string, value any) error {
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxEventBytes))
	if err != nil {
		return err
	}
	return input.DecodeJSON(name, data, value)
}

func (s *Server) serveStatus(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, map[string]int{"leader": s.simulator.GetLeader()})
}

func (s *Server) serveEvent(w http.ResponseWriter, r *http.Request) {
	var event scenario.Event
	err := readJSON(w, r, "event", &event)
	if err == nil {
		err = s.simulator.InjectEvent(event)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.WriteHeader(http.StatusAccepted)
}

func (s *Server) serveRepair(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Bus string `json:"bus" input:"required"`
	}
	var buses []string
	err := readJSON(w, r, "repair", &request)
	if err == nil {
		buses, err = s.simulator.RemoveFaults(request.Bus)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(w, map[string][]string{"buses": buses})
}
