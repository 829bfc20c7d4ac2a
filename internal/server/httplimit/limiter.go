// Package httplimit bounds the connections, the requests and the time that clients can take from an HTTP server.
//
// The listener never stops accepting. Anonymous and authenticated clients have separate
// limits, and past a limit, the client that holds the most loses a connection.
package httplimit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// receiveWindowBytes is the least that HTTP/2 allows. A connection buffers that much of the bodies before any handler can refuse them.
const receiveWindowBytes = 64 << 10

// Config holds the limits of a Limiter.
type Config struct {
	// MaxAnonymous limits the connections that have not authenticated, and also the anonymous requests in progress.
	MaxAnonymous     int
	MaxAuthenticated int
	// ReadTimeout and WriteTimeout are the times allowed for each ChunkBytes of a request's body and of a response.
	ReadTimeout, WriteTimeout time.Duration
	// OnEvict is called for each connection that a limit closes.
	OnEvict func()
}

// Limiter applies a Config to one http.Server.
type Limiter struct {
	config                                      Config
	anonymous, authenticated, anonymousRequests pool
}

// New returns a Limiter. It takes effect with Install.
func New(config Config) *Limiter {
	return &Limiter{
		config:            config,
		anonymous:         pool{limit: config.MaxAnonymous, onEvict: config.OnEvict},
		anonymousRequests: pool{limit: config.MaxAnonymous, onEvict: config.OnEvict},
		authenticated:     pool{limit: config.MaxAuthenticated, onEvict: config.OnEvict},
	}
}

// connectionKey is the context key of a request's *connection.
type connectionKey struct{}

// Install sets the deadlines of server and wraps its handler. It returns the listener on which server must serve.
func (l *Limiter) Install(server *http.Server, inner net.Listener) net.Listener {
	server.Handler = l.addDeadlines(server.Handler)
	server.ReadTimeout, server.WriteTimeout = l.config.ReadTimeout, l.config.WriteTimeout
	server.HTTP2 = &http.HTTP2Config{
		WriteByteTimeout: l.config.WriteTimeout, MaxReadFrameSize: ChunkBytes,
		MaxReceiveBufferPerConnection: receiveWindowBytes, MaxReceiveBufferPerStream: receiveWindowBytes,
	}
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		if secured, isTLS := accepted.(*tls.Conn); isTLS {
			accepted = secured.NetConn()
		}
		return context.WithValue(ctx, connectionKey{}, accepted)
	}
	return listener{inner, l}
}

// MarkAuthenticated counts the connection of request as one of callerName, and no longer as anonymous.
func (l *Limiter) MarkAuthenticated(request *http.Request, callerName string) {
	c := request.Context().Value(connectionKey{}).(*connection)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		l.anonymous.releaseSlot(&c.anonymous)
		l.authenticated.useSlot(&c.authenticated, callerName)
	}
}

// LimitAnonymous bounds the requests in progress in a handler that needs no authentication. One HTTP/2 connection can carry many.
func (l *Limiter) LimitAnonymous(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c := request.Context().Value(connectionKey{}).(*connection)
		s := &slot{connection: c.Conn}
		l.anonymousRequests.useSlot(s, c.getRemoteHost())
		defer l.anonymousRequests.releaseSlot(s)
		handler.ServeHTTP(writer, request)
	})
}

type listener struct {
	net.Listener
	limiter *Limiter
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: accepted, limiter: l.limiter, anonymous: slot{connection: accepted}, authenticated: slot{connection: accepted}}
	l.limiter.anonymous.useSlot(&c.anonymous, c.getRemoteHost())
	return c, nil
}

type connection struct {
	net.Conn
	limiter                  *Limiter
	anonymous, authenticated slot

	mutex    sync.Mutex
	isClosed bool
}

func (c *connection) getRemoteHost() string {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	return host
}

func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.limiter.anonymous.releaseSlot(&c.anonymous)
	c.limiter.authenticated.releaseSlot(&c.authenticated)
	return c.Conn.Close()
}
