package host

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"strconv"

	"go.bug.st/serial"

	"fenmark.example/fenmark/internal/adapter"
)

const readBufferSize = 4096

// Dialer opens a stream to a device.
type Dialer func() (io.ReadWriteCloser, error)

// TLSFiles names the adapter's certificate and key, and the authority that signed the device's certificate.
type TLSFiles struct{ Certificate, Key, Authority string }

// NewDialer parses a device's address: tcp://HOST:PORT, tls://HOST:PORT or serial:PATH?baud=RATE.
func NewDialer(address string, files TLSFiles) (Dialer, error) {
	parsed, err := url.Parse(address)
	network := &net.Dialer{Timeout: adapter.ResponseTimeout}
	switch {
	case err != nil:
	case parsed.Scheme != "tls" && files != TLSFiles{}:
		return nil, fmt.Errorf("--device is %q, but the TLS flags need tls://HOST:PORT", address)
	case parsed.Scheme == "tcp" && parsed.Port() != "":
		return func() (io.ReadWriteCloser, error) { return network.Dial("tcp", parsed.Host) }, nil
	case parsed.Scheme == "tls" && parsed.Port() != "":
		config, err := loadTLSConfig(files)
		secure := &tls.Dialer{NetDialer: network, Config: config}
		return func() (io.ReadWriteCloser, error) { return secure.Dial("tcp", parsed.Host) }, err
	case parsed.Scheme == "serial" && parsed.Host == "" && len(parsed.Query()) == 1:
		if baudRate, err := strconv.Atoi(parsed.Query().Get("baud")); err == nil && baudRate > 0 {
			path := cmp.Or(parsed.Path, parsed.Opaque)
			return func() (io.ReadWriteCloser, error) { return serial.Open(path, &serial.Mode{BaudRate: baudRate}) }, nil
		}
	}
	return nil, fmt.Errorf(
		"--device is %q, expected tcp://HOST:PORT, tls://HOST:PORT or serial:PATH?baud=RATE",
		address,
	)
}

func loadTLSConfig(files TLSFiles) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert %q and --tls-key %q: %w", files.Certificate, files.Key, err)
	}
	authorities := x509.NewCertPool()
	if content, err := os.ReadFile(files.Authority); err != nil {
		return nil, fmt.Errorf("--tls-ca: %w", err)
	} else if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("--tls-ca %q holds no PEM certificate", files.Authority)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: authorities}, nil
}

// readStream passes each chunk of stream to deliver, and returns the error that ends the stream.
func readStream(stream io.Reader, deliver func([]byte)) error {
	buffer := make([]byte, readBufferSize)
	for {
		size, err := stream.Read(buffer)
		if size > 0 {
			deliver(append([]byte(nil), buffer[:size]...))
		}
		if err != nil {
			return err
		}
	}
}
