package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

const (
	alarmCheckInterval = time.Second
	// alarmLogInterval is how often an alarm is logged again while it lasts.
	alarmLogInterval = time.Hour
)

// listAlarms returns the conditions of the runtime that need an administrator.
func (s *Server) listAlarms() []*fenmarkv1.Alarm {
	alarms := slices.Concat(s.listCertificateAlarms(), s.listPeerAlarms(), s.listDivergedLogAlarms(),
		s.listTakeoverAlarms())
	for _, address := range s.field.ListSilentGateways() {
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: fmt.Sprint("gateway/", address), Priority: fenmarkv1.Alarm_PRIORITY_MEDIUM, Kind: "gateway_silent",
			Text:       fmt.Sprintf("The gateway at %s is silent or delayed, so a substation depends on its other gateway.", address),
			NextAction: advice.Advise("Restart that gateway, or repair its network."),
		})
	}
	for _, name := range s.field.ListUnresolvedGateways() {
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: "gateway/" + name, Priority: fenmarkv1.Alarm_PRIORITY_MEDIUM, Kind: "gateway_silent",
			Text:       fmt.Sprintf("Replica %d cannot resolve the name of the gateway %s, and keeps trying.", s.directory.Config.Index, name),
			NextAction: advice.Advise("Correct the name, or repair that replica's DNS."),
		})
	}
	if problem := s.recorder.Store.GetProblem(); problem != nil {
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: "history", Priority: fenmarkv1.Alarm_PRIORITY_LOW, Kind: "history_not_written",
			Text:       fmt.Sprintf("Replica %d cannot write its history: %v", s.directory.Config.Index, problem),
			NextAction: advice.Advise("Check that replica's disk. Restoration is not affected."),
		})
	}
	return alarms
}

func (s *Server) listCertificateAlarms() (alarms []*fenmarkv1.Alarm) {
	for index := range s.directory.Manifest().Replicas {
		certificate := s.directory.GetCertificate(index)
		if certificate == nil {
			continue
		}
		priority, verb, date := fenmarkv1.Alarm_PRIORITY_HIGH, "expired", certificate.NotAfter
		switch {
		case time.Until(certificate.NotBefore) > 0:
			verb, date = "becomes valid only", certificate.NotBefore
		case time.Until(date) > cluster.ExpiryWarningPeriod:
			continue
		case time.Until(date) > 0:
			priority, verb = fenmarkv1.Alarm_PRIORITY_MEDIUM, "expires"
		}
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: fmt.Sprint("certificate/", index), Priority: priority, Kind: "certificate_expiry",
			Text:       fmt.Sprintf("The certificate of replica %d %s on %s.", index, verb, date.Format(time.DateOnly)),
			NextAction: advice.Advise("Run `fenmark admin renew-certificates`."),
		})
	}
	return alarms
}

// logAlarms logs each alarm of listAlarms when it begins and at every alarmLogInterval, until ctx ends.
func (s *Server) logAlarms(ctx context.Context) {
	var loggedAt map[string]time.Time
	for ticks := time.Tick(alarmCheckInterval); ; {
		active := map[string]time.Time{}
		for _, alarm := range s.listAlarms() {
			if active[alarm.Id] = loggedAt[alarm.Id]; time.Since(active[alarm.Id]) > alarmLogInterval {
				active[alarm.Id] = time.Now()
				s.logger.Warn("alarm", "kind", alarm.Kind, "text", alarm.Text, "action", alarm.NextAction.Text)
			}
		}
		loggedAt = active
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
