package virtual

import (
	"errors"
	"fmt"
	"log/slog"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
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
	level := slog.LevelDebug
	if s.OmitDebugLog {
		level = slog.LevelInfo
	}
	return slog.New(slog.NewTextHandler(s.Log, &slog.HandlerOptions{Level: level, ReplaceAttr: replaceTime}))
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
	lastHop, _, _ := fieldlink.ParseHeader(data)
	sealed := fieldlink.UnpackDatagram(data)
	from, to, _ := fieldlink.ParseHeader(sealed)
	if kind, text := describePayload(from, to, fieldlink.PeekPayload(sealed)); text != "" {
		if from != lastHop {
			text += " via=" + s.nameNode(lastHop)
		}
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
		status   fieldlink.Report
		downlink fieldlink.Downlink
		report   fieldlink.PeerReport
	)
	switch {
	case to.IsReplica():
		if !errors.Is(status.Decode(payload, &fieldlink.Status{}), fieldlink.ErrMalformed) && !status.Flags.IsHeartbeat() {
			return "status", describeReport(&status)
		}
	case !from.IsReplica():
		if report.Decode(payload) == nil && report.Dead {
			return "peer report", fmt.Sprintf("segment=%d in=%t balance=%d reply_requested=%t", report.Segment, report.PassageIn, report.PassageBalance, report.ReplyRequested)
		}
	case downlink.Decode(payload) != nil:
	case downlink.Command.Epoch != 0:
		return "command", fmt.Sprintf("%+v", downlink.Command)
	case downlink.Grant != nil:
		return "grant", fmt.Sprintf("version=%d", downlink.Grant.Version)
	case downlink.Poll:
		return "poll", fmt.Sprintf("witness=%d/%d", downlink.WitnessTerm, downlink.WitnessIndex)
	}
	return "", ""
}

// describeReport lists the fields that the report carries on the wire.
func describeReport(r *fieldlink.Report) string {
	text := fmt.Sprintf("time_ms=%d reply=%t urgent=%t", uint32(r.Time.Milliseconds()), r.Flags.Has(fieldlink.FlagReply), r.Flags.Has(fieldlink.FlagUrgent))
	if r.Flags.Has(fieldlink.GroupState) {
		text += fmt.Sprintf(" sequence=%d events=%d closed=%t live=%v moving=%t", r.Sequence, len(r.Events), r.Closed, r.Live, r.Moving)
	}
	for _, event := range r.Events {
		if event.Passage != switchio.NoPassage {
			text += fmt.Sprintf(" passage=%d", event.Passage)
		}
	}
	if r.Flags.Has(fieldlink.GroupCommand) {
		text += fmt.Sprintf(" epoch=%d %v", r.Epoch, r.Result)
	}
	return text
}
