package virtual

import (
	"fmt"
	"log/slog"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

func (s *simulation) createLogger() *slog.Logger {
	if s.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(groups []string, attribute slog.Attr) slog.Attr {
		if len(groups) == 0 && attribute.Key == slog.TimeKey {
			return slog.String("t", s.formatTime())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(s.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

// formatTime returns the seconds since time 0 or, before it, since the first boot.
func (s *simulation) formatTime() string {
	if s.driver == nil {
		return fmt.Sprintf("boot+%.4fs", s.now.Seconds())
	}
	return fmt.Sprintf("%.4fs", (s.now - s.timeZero).Seconds())
}

func (s *simulation) logDatagram(data []byte) {
	if !s.LogDatagrams || s.driver == nil {
		return
	}
	from, to, _ := fieldlink.ParseHeader(data)
	if kind, text := describePayload(from, to, fieldlink.PeekPayload(data)); text != "" {
		s.logger.Debug(kind, "from", s.nameNode(from), "to", s.nameNode(to), "payload", text)
	}
}

func (s *simulation) nameNode(address fieldlink.Address) string {
	if address.IsReplica() {
		return fmt.Sprintf("replica%d", address.Index())
	}
	return s.model.Switches[address.Index()].ID
}

// describePayload returns no text for a heartbeat or a bare acknowledgement.
func describePayload(from, to fieldlink.Address, payload []byte) (kind, text string) {
	var (
		status   fieldpb.Status
		downlink fieldpb.Downlink
		report   fieldpb.PeerReport
	)
	switch {
	case to.IsReplica():
		if status.UnmarshalVT(payload) == nil && status.Flags&uint32(fieldpb.Flag_FLAG_EVENT|fieldpb.Flag_FLAG_REPLY) != 0 {
			return "status", fmt.Sprintf("%v reading=%d time_ms=%d epoch=%d %v", listFlags(status.Flags), status.Reading, status.TimeMs, status.Epoch, status.Result)
		}
	case !from.IsReplica():
		if report.UnmarshalVT(payload) == nil && report.Dead {
			return "peer report", fmt.Sprintf("segment=%d in=%t out=%t reply_requested=%t", report.Segment, report.PassageIn, report.PassageOut, report.ReplyRequested)
		}
	case downlink.UnmarshalVT(payload) != nil:
	case downlink.Command != nil:
		c := downlink.Command
		return "command", fmt.Sprintf("epoch=%d close=%t only_if_dead=%t time_ms=%d plan=%d", c.Epoch, c.Close, c.OnlyIfDead, c.TimeMs, c.Plan)
	case downlink.Grant != nil:
		return "grant", fmt.Sprintf("version=%d", downlink.Grant.Version)
	case downlink.Poll:
		return "poll", fmt.Sprintf("witness=%d/%d", downlink.WitnessTerm, downlink.WitnessIndex)
	}
	return "", ""
}

func listFlags(flags uint32) []string {
	var names []string
	for rest := flags; rest != 0; rest &= rest - 1 {
		names = append(names, fieldpb.Flag(rest&-rest).String())
	}
	return names
}
