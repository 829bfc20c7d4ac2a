package pebblefs

import (
	"fmt"
	"log/slog"
)

// Logger adapts slog to pebble.Logger.
type Logger struct {
	Logger *slog.Logger
	// HandleFatal must not return. If it is nil, a fatal error panics.
	HandleFatal func(error)
}

// Infof logs at level Debug.
func (l Logger) Infof(format string, values ...any) {
	l.Logger.Debug("pebble: " + fmt.Sprintf(format, values...))
}

// Errorf logs at level Error.
func (l Logger) Errorf(format string, values ...any) {
	l.Logger.Error("pebble: " + fmt.Sprintf(format, values...))
}

// Fatalf does not return.
func (l Logger) Fatalf(format string, values ...any) {
	err := fmt.Errorf(format, values...)
	if l.HandleFatal != nil {
		l.HandleFatal(err)
	}
	panic(err)
}

// DiscardLogger is the Logger of a command that opens a store offline.
var DiscardLogger = Logger{Logger: slog.New(slog.DiscardHandler)}
