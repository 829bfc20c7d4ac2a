package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster/issuer"
)

// pingInterval is the idle time before an HTTP/2 ping. A connection on which no byte arrives for twice as long is closed,
// which retires one to a machine that lost power. The ping's own answer can wait behind a long response.
const pingInterval = 2 * time.Second

// idleLimitedConnection fails a read that gets no data for twice pingInterval.
type idleLimitedConnection struct{ net.Conn }

func (c idleLimitedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(2 * pingInterval)) // It fails only on a closed connection, as the read then does.
	return c.Conn.Read(buffer)
}

func dialReplica(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return idleLimitedConnection{connection}, nil
}

// Replica sends each call once, to one replica.
type Replica struct {
	fenmarkv1connect.SupervisorServiceClient
	fenmarkv1connect.AdminServiceClient
	fenmarkv1connect.ConsoleServiceClient

	address   string
	token     string
	transport *http.Transport
}

func newReplica(index int, profile *Profile, roots *x509.CertPool) *Replica {
	r := &Replica{
		address: profile.Replicas[index],
		token:   profile.Token,
		transport: &http.Transport{
			TLSClientConfig:     &tls.Config{RootCAs: roots, ServerName: ServerName(index), MinVersion: tls.VersionTLS13},
			TLSHandshakeTimeout: attemptTimeout,
			ForceAttemptHTTP2:   true,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: time.Hour},
			DialContext:         dialReplica,
		},
	}
	if check := profile.CheckCertificate; check != nil {
		r.transport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error { return check(state.PeerCertificates[0]) }
	}
	if profile.AcceptsExpired {
		issuer.IgnoreValidityPeriod(r.transport.TLSClientConfig)
	} else {
		issuer.IgnoreValidityStart(r.transport.TLSClientConfig)
	}
	r.SupervisorServiceClient = fenmarkv1connect.NewSupervisorServiceClient(r, r.URL())
	r.AdminServiceClient = fenmarkv1connect.NewAdminServiceClient(r, r.URL())
	r.ConsoleServiceClient = fenmarkv1connect.NewConsoleServiceClient(r, r.URL())
	return r
}

// IsRemoved reports that the profile has no address for the replica, since it has left the group.
func (r *Replica) IsRemoved() bool { return r.address == "" }

// URL returns the base URL of the replica's API.
func (r *Replica) URL() string { return "https://" + r.address }

// Do sends request to this replica with the profile's token, whatever host its
// URL names. It makes Replica a connect.HTTPClient.
func (r *Replica) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = r.address, r.address
	request.Header.Set("Authorization", "Bearer "+r.token)
	return r.transport.RoundTrip(request)
}

// Call invokes the SupervisorService method that takes request.
func (r *Replica) Call(ctx context.Context, request proto.Message) (proto.Message, error) {
	return callMethod(ctx, r.SupervisorServiceClient, request)
}

func callMethod(ctx context.Context, service fenmarkv1connect.SupervisorServiceClient, request proto.Message) (proto.Message, error) {
	methods := fenmarkv1.File_fenmark_v1_supervisor_proto.Services().ByName("SupervisorService").Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		if method.Input() != request.ProtoReflect().Descriptor() || method.IsStreamingServer() {
			continue
		}
		results := reflect.ValueOf(service).MethodByName(string(method.Name())).
			Call([]reflect.Value{reflect.ValueOf(ctx), reflect.ValueOf(request)})
		if err, failed := results[1].Interface().(error); failed {
			return nil, err
		}
		return results[0].Interface().(proto.Message), nil
	}
	return nil, fmt.Errorf("SupervisorService has no unary method that takes %s", proto.MessageName(request))
}

// GetRefusal returns the replica's refusal in err, or nil if err has another
// cause, such as a failed connection.
func GetRefusal(err error) *fenmarkv1.Refusal {
	var connectError *connect.Error
	if !errors.As(err, &connectError) {
		return nil
	}
	for _, detail := range connectError.Details() {
		value, _ := detail.Value() // nil for a detail of an unknown type
		if refusal, ok := value.(*fenmarkv1.Refusal); ok {
			return refusal
		}
	}
	return nil
}
