package replication

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's informational lines are logged at
// debug level and its debug lines are dropped.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logLine(level slog.Level, format string, values ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (l raftLogger) Info(v ...any)               { l.logLine(slog.LevelDebug, "%v", v) }
func (l raftLogger) Infof(f string, v ...any)    { l.logLine(slog.LevelDebug, f, v...) }
func (l raftLogger) Warning(v ...any)            { l.logLine(slog.LevelWarn, "%v", v) }
func (l raftLogger) Warningf(f string, v ...any) { l.logLine(slog.LevelWarn, f, v...) }
func (l raftLogger) Error(v ...any)              { l.logLine(slog.LevelError, "%v", v) }
func (l raftLogger) Errorf(f string, v ...any)   { l.logLine(slog.LevelError, f, v...) }
func (l raftLogger) Fatal(v ...any)              { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any)   { l.Panicf(f, v...) }
func (raftLogger) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
